# The workers of the initial sync. Each exits when no work is left for it.
apiVersion: batch/v1
kind: Job
metadata:
  name: sync-workers
spec:
  parallelism: 32
  backoffLimit: 1000
  ttlSecondsAfterFinished: 3600
  template:
    metadata:
      labels: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: sync-worker}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7710"}
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      # Service links would add LEDGERSYNC_* variables, which the process reads as configuration.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: sync-worker}
      containers:
        - name: worker
          image: ledgersync
          args:
            - worker
            - --config=/etc/ledgersync/ledgersync.toml
            - --data=/data/worker
            - --admin-listen=:7710
            - --log-format=json
            - --name=$(POD_NAME)
            - --worker-memory-mb=2048
            - --exit-when-idle
            - --zone=$(POD_ZONE)
          env:
            - name: POD_ZONE # Kubernetes 1.35 copies this label from the node; without it, the zone is empty
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: admin, containerPort: 7710}
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: {cpu: "1", memory: 4Gi, ephemeral-storage: 64Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: configuration, mountPath: /etc/ledgersync, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: configuration
          secret: {secretName: ledgersync-worker, defaultMode: 0440} # its key "secret" is worker-secret
        - name: data
          emptyDir: {}
