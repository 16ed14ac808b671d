apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: runnel
spec:
  # Any two nodes may share a shard.
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: runnel
