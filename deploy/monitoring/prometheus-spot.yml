# Finds the pods of kubernetes-spot.yml. Change `default` to their namespace, or use any name with an address for each machine.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: swarmfill
    dns_sd_configs:
      - {names: [swarmfill-metrics.default.svc.cluster.local], type: A, port: 7401, refresh_interval: 15s}
