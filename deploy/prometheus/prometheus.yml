# Name two or three nodes under http_sd_configs: they list all the others.
# Put the cluster's ca.pem beside this file, and a token:
#   harrow token issue prometheus --out prometheus.token
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: harrow-nodes
    authorization: &token
      type: Bearer  # Prometheus 2.42 does not assume this in service discovery.
      credentials_file: prometheus.token
    scheme: https
    tls_config: &tls
      ca_file: ca.pem
    http_sd_configs: &discovery
      - url: https://host1.example.org:7411/metrics/targets
        authorization: *token
        tls_config: *tls
      - url: https://host2.example.org:7411/metrics/targets
        authorization: *token
        tls_config: *tls

  # Any node can give the cluster's figures, but each would read the ledger, so only one is asked.
  - job_name: harrow-cluster
    metrics_path: /metrics/cluster
    authorization: *token
    scheme: https
    tls_config: *tls
    http_sd_configs: *discovery
    relabel_configs:
      - {action: keep, source_labels: [__meta_harrow_repairer], regex: "true"}
      # The series stay the same when another node takes over.
      - {action: labeldrop, regex: node|host}
      - {target_label: instance, replacement: cluster}
