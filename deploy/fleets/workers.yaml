# Workers as a Kubernetes Job. Each pod exits when it has had no task for ten minutes (docs/fleets.md).
apiVersion: batch/v1
kind: Job
metadata:
  generateName: forkhunt-workers-
spec:
  parallelism: 10
  ttlSecondsAfterFinished: 3600
  podFailurePolicy:
    rules:
      # A pre-empted pod is replaced, and does not count as a failure.
      - action: Ignore
        onPodConditions: [{ type: DisruptionTarget, status: "True" }]
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10000
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: worker
          image: forkhunt
          args:
            - worker
            - --data-dir=/var/cache/forkhunt/worker
            - --jobs=$(CORE_COUNT)
            - --host-name=$(NODE_NAME)
            - --idle-timeout=10m
          env:
            - name: CORE_COUNT
              valueFrom: { resourceFieldRef: { resource: requests.cpu } }
            # An audit should run on another machine, and not merely in another pod.
            - name: NODE_NAME
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
          resources:
            requests: { cpu: "8", memory: 16Gi, ephemeral-storage: 30Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cluster, mountPath: /etc/forkhunt, readOnly: true }
            - { name: cache, mountPath: /var/cache/forkhunt }
      volumes:
        - name: cluster
          secret:
            secretName: forkhunt-worker
            defaultMode: 0440
            items:
              - { key: cluster.json, path: cluster.json }
              - { key: ca.pem, path: tls/ca.pem }
              - { key: worker.pem, path: tls/worker.pem }
        - { name: cache, emptyDir: {} }
