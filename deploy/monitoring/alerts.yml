# Prometheus alert rules. docs/operations.md says what to do about each.
groups:
  - name: swarmfill
    rules:
      - alert: SwarmfillStalled
        expr: max by (run) (swarmfill_stalled * on (job, instance) group_left (run) swarmfill_worker_info) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The run has stopped. `swarmfill status` says why.
      - alert: SwarmfillNoRun
        expr: absent(swarmfill_member == 1)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: No worker that Prometheus can reach is a member of a run.
      - alert: SwarmfillWorkerHeldBack
        expr: max by (name) (swarmfill_held_back * on (job, instance) group_left (name) swarmfill_worker_info) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The offers of {{ $labels.name }} are out of line, so its work does not count.
      - alert: SwarmfillSlowLink
        expr: max by (name) (swarmfill_slow_link) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The link of {{ $labels.name }} is too slow for the sums.
      - alert: SwarmfillBrokenRoute
        expr: max by (route) (swarmfill_broken_route) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The sums do not get from {{ $labels.route }}.
      - alert: SwarmfillCheckpointOld
        # The worker that knew of the last checkpoint may have gone. A new run counts from its start.
        expr: |
          time() - (
            max(max_over_time(swarmfill_checkpoint_timestamp_seconds[1d]))
            or min(min_over_time(swarmfill_start_timestamp_seconds[3h]))
          ) > 2 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No checkpoint has been saved for two hours.
      - alert: SwarmfillCertificateEnding
        expr: |
          min by (name) (
            swarmfill_certificate_expiry_timestamp_seconds * on (job, instance) group_left (name) swarmfill_worker_info
          ) - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.name }} ends within two weeks.
