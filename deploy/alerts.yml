# docs/deployment.md says what to do about each alert.
groups:
  - name: forkhunt
    rules:
      - alert: ForkhuntGateUnavailable
        expr: absent(forkhunt_majority == 1)
        for: 1m
      - alert: ForkhuntStorageDegraded
        expr: (sum(forkhunt_storage_ready) or vector(0)) < 3 or max(forkhunt_unreachable_storage) > 0
        for: 5m
      - alert: ForkhuntCoordinatorDown
        expr: up{job="forkhunt-coordinator"} == 0
        for: 5m
      - alert: ForkhuntDiskAlmostFull
        expr: forkhunt_storage_free_bytes / forkhunt_storage_capacity_bytes < 0.1
        for: 5m
      - alert: ForkhuntNoWorkers
        expr: sum(forkhunt_workers) == 0 and min(forkhunt_campaign_settled) == 0
        for: 5m
      - alert: ForkhuntNewFinding
        expr: time() - max by (kind) (forkhunt_new_item_timestamp_seconds) < 3600
      - alert: ForkhuntWebhookFails
        expr: min by (webhook) (forkhunt_webhook_failure_seconds) > 600 or max(forkhunt_webhook_file_invalid) == 1
      - alert: ForkhuntTasksFail
        expr: sum by (instance) (increase(forkhunt_worker_tasks_total{result="failed"}[15m])) > 3
