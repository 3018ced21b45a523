# Only what needs an operator: Harrow mends a lost node, voter or gang by itself.
groups:
  - name: harrow
    rules:
      - alert: HarrowLedgerDown
        expr: sum(harrow_node_ready) == 0 or absent(harrow_node_ready)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node is serving. `harrow doctor` says why.
      - alert: HarrowShortOfVoters
        expr: harrow_cluster_voters < 5
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The ledger has {{ $value }} voters of 5, and no node has taken the place.
      - alert: HarrowNodeDown
        expr: up{job="harrow-nodes"} == 0 or harrow_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not serving. Restart it, or drain it if it is gone for good."
      - alert: HarrowDiskFilling
        expr: harrow_node_disk_free_bytes < 0.15 * harrow_node_disk_size_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanize1024 }}B of disk left."
      - alert: HarrowFilesUnderCopied
        expr: harrow_cluster_files{state="under_copied"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files have too few copies. See whether the disks have room."
      - alert: HarrowFilesLost
        expr: harrow_cluster_files{state="lost"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have no good copy on any live node. Start the nodes that are down."
      - alert: HarrowJobsPaused
        expr: harrow_cluster_jobs{state="paused"} > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} jobs are paused. `harrow jobs --state paused` says why."
      - alert: HarrowJobsFailing
        expr: sum(increase(harrow_node_jobs_total{event="failed"}[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: A job has failed. `harrow jobs --state failed` says why.
