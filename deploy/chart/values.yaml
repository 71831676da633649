# The image that you built from the Dockerfile, with its tag. Required.
image: ""
imagePullSecrets: []

# Names of secrets that you have made. The chart holds no key and no password.
secrets:
  # The files of creds/node. Required.
  node: ""
  # The files of creds/operator. Only a command needs them.
  operator: ""
  # For a command: migration.yaml, which it finds in /migration.
  migration: ""
  # For a command: the variables that the migration file names, such as PG_PASSWORD.
  passwords: ""
  # Files that the databases' URLs name, such as a tlsCAFile. Every pod finds them in /databases.
  databases: ""

# Stops every node and keeps the disks. Nodes of two versions must not run together.
stopped: false

# The arguments of one operator's command, for templates/command.yaml. Leave it empty in a release.
command: []

# There are always three.
control:
  storage: 10Gi
  storageClass: ""
  resources: {requests: {cpu: "1", memory: 1Gi}}

worker:
  replicas: 2
  # Where it keeps the changes for a shard that is slow or down.
  scratch: 4Gi
  resources: {requests: {cpu: "2", memory: 2Gi}}

gateway:
  replicas: 2
  # The URL of the built-in row store, if that is the source.
  source: ""
  resources: {requests: {cpu: "1", memory: 512Mi}}

nodeSelector: {}
tolerations: []
