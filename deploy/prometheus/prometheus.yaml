# An example for roles that run with --admin-listen on a private interface.
# For each further node, add its targets with another node_id.
global:
  scrape_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: ledgersync-coordinator
    static_configs:
      - targets: ["a.example:7710", "b.example:7710", "c.example:7710"]
        labels: {node_id: january}
  - job_name: ledgersync-store
    static_configs:
      - targets: ["a.example:7711", "b.example:7711", "c.example:7711"]
        labels: {node_id: january}
  - job_name: ledgersync-worker
    static_configs:
      - targets: ["d.example:7712", "e.example:7712"]
        labels: {node_id: january}
