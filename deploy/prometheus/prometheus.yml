# Scrapes the default `rollbook up`. For another cluster, list every worker, and give each cluster its own job.
# With `https` on, add `scheme: https` and `tls_config: {ca_file: ca.pem}` to the job.
#
#     (umask 077; rollbook read-token --dir run1 > deploy/prometheus/token)
#     prometheus --config.file deploy/prometheus/prometheus.yml

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: rollbook  # The alerts expect a name that starts with this.
    authorization:
      credentials_file: token
    static_configs:
      - targets: [127.0.0.1:8400, 127.0.0.1:8401, 127.0.0.1:8407, 127.0.0.1:8408, 127.0.0.1:8414, 127.0.0.1:8415]
