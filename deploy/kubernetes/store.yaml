# Reaches every store, so it also serves the status page during a sync.
apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: store}
  ports:
    - {name: internal, port: 7702}
    - {name: query, port: 8000}
---
# Has endpoints only while the node is synced and close to the tip.
apiVersion: v1
kind: Service
metadata:
  name: query
spec:
  selector: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: store}
  ports:
    - {name: query, port: 8000}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: store
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: store}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: store}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7710"}
    spec:
      automountServiceAccountToken: false
      # Service links would add LEDGERSYNC_* variables, which the process reads as configuration.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: store}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: store}
      containers:
        - name: store
          image: ledgersync
          args:
            - store
            - --config=/etc/ledgersync/ledgersync.toml
            - --data=/data/store
            - --admin-listen=:7710
            - --log-format=json
            - --name=$(POD_NAME)
            - --advertise=$(POD_NAME).store:7702
            - --listen=:8000
            - --token-file=/etc/ledgersync/token
            - --access-log=-
            - --zone=$(POD_ZONE)
          env:
            - name: POD_ZONE # Kubernetes 1.35 copies this label from the node; without it, the zone is empty
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: internal, containerPort: 7702}
            - {name: query, containerPort: 8000}
            - {name: admin, containerPort: 7710}
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: query} # add "scheme: HTTPS" with a TLS certificate
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: configuration, mountPath: /etc/ledgersync, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: configuration
          secret: {secretName: ledgersync, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ledgersync, app.kubernetes.io/component: store}
