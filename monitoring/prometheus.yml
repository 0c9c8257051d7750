# Scrape every office node. At a substation, a Prometheus inside the plant can scrape its three
# nodes the same way; without one, their alarms still reach the office through the diode.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: weir
    scheme: https
    tls_config:
      ca_file: authority.crt
    authorization:
      credentials_file: weir.token # from `weir token add prometheus --role read`
    static_configs:
      - targets: ["office1.example:8086", "office2.example:8086", "office3.example:8086"]
