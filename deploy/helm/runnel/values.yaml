# deploy/README.md says how to found, grow, shrink and upgrade the cluster. A namespace holds one cluster.

image:
  # Required. Push the image of scripts/release or deploy/Dockerfile to a registry of yours.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Each pod needs a machine of its own. Never lower this before the highest pod's node has been removed with
# `runnel node remove`.
replicas: 3
# The number at founding. Shards split by themselves as the cluster grows.
shards: 120
# Spreads the pods evenly over zones. Turn it off where the machines have none.
zones: true
# The secret with the nodes' certificate and token-keys.json.
secret: runnel
clusterDomain: cluster.local

# There is no limit on CPU, since a throttled node looks paused. The node fits its budgets to the memory.
cpu: "2"
memory: 4Gi
storage:
  size: 100Gi
  # The default is the cluster's default class.
  className: ""
nodeSelector: {}
tolerations: []

# A secret with the AWS_* variables that open your buckets. The nodes and the jobs get them.
bucketSecret: ""

backup:
  # s3://BUCKET/PREFIX. Without one there are no jobs for backups.
  archive: ""
  schedule: "17 * * * *"
  # A secret whose entry `key` encrypts the archive.
  keySecret: ""
  pruneSchedule: "47 3 * * *"
  keepWithin: 14d

coldHistory:
  # Turn this on once `runnel cluster set --bucket` has been run, since nodes never delete from the bucket.
  prune: false
  pruneSchedule: "47 4 * * *"
