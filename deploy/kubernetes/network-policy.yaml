# The admin port has no authentication, so only the monitoring namespace may reach it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: ledgersync
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: ledgersync}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: query}]
    - ports: [{port: internal}]
      from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: ledgersync}
    - ports: [{port: admin}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
