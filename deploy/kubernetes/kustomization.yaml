# docs/deployment.md creates the namespace and the two Secrets that these need.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: ledgersync
resources: [coordinator.yaml, store.yaml, worker.yaml, sync-workers.yaml, network-policy.yaml]
images:
  - name: ledgersync
    newName: registry.example/ledgersync
    newTag: latest
