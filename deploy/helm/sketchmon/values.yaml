# The image that deploy/build-release has built, in your registry.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local

coordinators:
  # 3 survive one failure, and 5 two. It cannot change later.
  count: 3
  # Has the files of cluster/coordinators, from `sketchmon init cluster --secrets-for HOST`.
  secretName: sketchmon
  storageSize: 100Gi
  storageClassName: null
  resources:
    requests: {cpu: "1", memory: 2Gi}
  # No two coordinators share a value of this label of the nodes.
  topologyKey: kubernetes.io/hostname
  # Further keys of coordinator.yaml, such as retention or backups. Files of the secret are in /etc/sketchmon/secrets.
  settings: {}
  # The type of the service in front of the page and the API.
  apiServiceType: ClusterIP
  # For edges outside Kubernetes: the type of one service for each coordinator, and the HOST:PORT of each as those edges reach it.
  ingestServiceType: ""
  ingestAddresses: []

edges:
  enabled: true
  # The nodes' uplink.
  interface: eth0
  direction: both
  # Has join-token.yaml, from `sketchmon fleet token create`. The edges start once it exists.
  joinTokenSecretName: sketchmon-join-token
  # Further keys of edge.yaml, such as labels.
  settings: {}
  resources:
    requests: {cpu: 10m, memory: 128Mi}
  nodeSelector: {kubernetes.io/os: linux}
  tolerations:
    - operator: Exists
