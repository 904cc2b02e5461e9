# List each worker and holder. Their `metrics` setting must be an address that Prometheus can reach.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: swarmfill
    static_configs:
      - targets: ["127.0.0.1:7401"]
