# Scrapes one venue. The rules depend on the two job names. Replace the targets with each replica's `api_address` and each
# origin's `http_address`, and put ca.pem and the output of `xorcast token issue viewer` beside this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [rules.yml]

scrape_configs:
  - job_name: xorcast-replicas
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: viewer.token}
    static_configs:
      - targets: [127.0.0.1:7400, 127.0.0.1:7403, 127.0.0.1:7406]
  - job_name: xorcast-origins
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: viewer.token}
    static_configs:
      - targets: [127.0.0.1:7409, 127.0.0.1:7411]
