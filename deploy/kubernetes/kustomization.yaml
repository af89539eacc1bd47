# See docs/containers.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: cascade
resources: [control.yaml, node.yaml, gateway.yaml]
images:
  - {name: cascade, newName: registry.example.com/cascade, newTag: v1}
