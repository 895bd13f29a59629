# An example scrape configuration. The alert rules rely on the two job names. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: epochstore-ledger
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/epochstore/ca.pem
    authorization:
      credentials_file: /etc/prometheus/epochstore/admin-read.token
    static_configs:
      - targets: [ledger-1.example.com:7400, ledger-2.example.com:7400, ledger-3.example.com:7400]

  - job_name: epochstore-node
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/epochstore/ca.pem
    authorization:
      credentials_file: /etc/prometheus/epochstore/admin-read.token
    static_configs:
      - targets: [node-1.example.com:7410, node-2.example.com:7410, node-3.example.com:7410]
