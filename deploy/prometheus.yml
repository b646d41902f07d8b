# Replace the targets with your hosts. Certificates name roles, not hosts, hence each `server_name`.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: forkhunt-coordinator
    scheme: https
    tls_config: &tls
      ca_file: forkhunt/ca.pem
      cert_file: forkhunt/prometheus.pem
      key_file: forkhunt/prometheus.pem
      server_name: coordinator
    static_configs: [{targets: ["c0:7410", "c1:7410", "c2:7410"]}]
  - job_name: forkhunt-worker
    scheme: https
    tls_config: {<<: *tls, server_name: worker}
    static_configs: [{targets: ["w0:7420"]}]
  - job_name: forkhunt-storage-0
    scheme: https
    tls_config: {<<: *tls, server_name: storage-0}
    static_configs: [{targets: ["s0:7400"]}]
  - job_name: forkhunt-storage-1
    scheme: https
    tls_config: {<<: *tls, server_name: storage-1}
    static_configs: [{targets: ["s1:7400"]}]
  - job_name: forkhunt-storage-2
    scheme: https
    tls_config: {<<: *tls, server_name: storage-2}
    static_configs: [{targets: ["s2:7400"]}]
