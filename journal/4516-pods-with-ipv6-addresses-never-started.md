# 4516. Pods with IPv6 addresses never started

**Found by** an independent test with the chart's variables in network namespaces.

**Cause.** The image and the manifests listen on `0.0.0.0`, and the kubelet and the peers call the pod's own address.

**Fix.** `start-pod` listens on `[::]` if the pod has an IPv6 address. Doing so always would fail on machines without IPv6.

**Test.** The case `pods-with-ipv6-addresses-never-start`. No kubelet has run it.
