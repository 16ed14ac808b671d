# What a few cases need beyond the suites' own packages. `scripts/nightly` installs it.
channels: [conda-forge]
dependencies:
  - esbuild=0.28
  - etcd=3.4
  - kubernetes-client=1.34
  - kubernetes-server=1.34
  - nginx=1.31
  # The cases of eager tasks and of gevent start this Python.
  - python=3.13
  - gevent
  - protobuf>=5.29
  - requests
  - uvloop
