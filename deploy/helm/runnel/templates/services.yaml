apiVersion: v1
kind: Service
metadata:
  name: runnel
spec:
  clusterIP: None
  # A node becomes ready only after it has spoken to others.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: runnel
  ports:
    - name: runnel
      port: 7400
    - name: http
      port: 7480
---
# One address for HTTP, to put behind an Ingress or a Gateway. Any node answers any request. Unlike the headless
# service above, this one leaves out the pods that are not ready.
apiVersion: v1
kind: Service
metadata:
  name: runnel-http
spec:
  selector:
    app.kubernetes.io/name: runnel
  ports:
    - name: https
      port: 7480
      targetPort: http
      appProtocol: https
