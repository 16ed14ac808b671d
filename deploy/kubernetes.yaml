# A cluster of three nodes. deploy/README.md says how to found, grow, shrink and upgrade it.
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
---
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
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: runnel
spec:
  serviceName: runnel
  # Never lower this before the highest pod's node has been removed with `runnel node remove`.
  replicas: 3
  # Founders all wait for `runnel cluster init`, and nodes that restart at once wait for each other.
  podManagementPolicy: Parallel
  # A rolling update would delete a pod while another is down, whatever the disruption budget says. So a change of the
  # template restarts nothing, and deploy/roll replaces each pod once the cluster can spare it.
  updateStrategy:
    type: OnDelete
    # Without this, `kubectl apply` could not change a StatefulSet that has rolling updates.
    rollingUpdate: null
  selector:
    matchLabels:
      app.kubernetes.io/name: runnel
  template:
    metadata:
      labels:
        app.kubernetes.io/name: runnel
    spec:
      # The hook's 5 s, and the 26 s that a stop may take.
      terminationGracePeriodSeconds: 35
      # The service's own variables would begin with RUNNEL_ too.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: runnel
      # Remove this where the machines have no zones.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: runnel
      containers:
        - name: runnel
          # Built from deploy/Dockerfile, and pushed to a registry of yours.
          image: registry.example.com/runnel:0.1.0
          command: [start-pod]
          env:
            # The number at founding. Shards split by themselves as the cluster grows.
            - name: RUNNEL_SHARDS
              value: "120"
            # Once the cluster is founded, no pod joins another or starts on another's volume; see deploy/README.md.
            - name: RUNNEL_CLUSTER
              valueFrom:
                configMapKeyRef: { name: runnel, key: cluster, optional: true }
            - name: RUNNEL_HTTP
              value: 0.0.0.0:7480
            - name: RUNNEL_LOG_FORMAT
              value: json
            # Commands under `kubectl exec` use the node's certificate too.
            - name: RUNNEL_TLS
              value: /etc/runnel
            - name: RUNNEL_TOKEN_KEYS
              value: /etc/runnel/token-keys.json
            - name: POD_IPS
              valueFrom:
                fieldRef: { fieldPath: status.podIPs }
            - name: POD
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
            - name: SERVICE
              value: runnel.$(NAMESPACE).svc.cluster.local
            # Empty unless the machine's label is copied to the pod; see deploy/README.md.
            - name: RUNNEL_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          ports:
            - name: runnel
              containerPort: 7400
            - name: http
              containerPort: 7480
          # A node closes its HTTP port at SIGTERM, so proxies must first have heard that the pod is going.
          lifecycle:
            preStop:
              exec: { command: [sleep, "5"] }
          # This passes while the node looks for its cluster and replays its log.
          startupProbe:
            httpGet: { path: /healthz, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 30
          # A node that waits for others is alive, and they may need it as their witness.
          livenessProbe:
            httpGet: { path: /healthz, port: http, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 2
          resources:
            # No limit on CPU: a throttled node looks paused.
            requests:
              cpu: "2"
              memory: 4Gi
            # The node fits its default budgets to this.
            limits:
              memory: 4Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: data
              mountPath: /var/lib/runnel
            # Whole, since a subPath would not follow changes to the secret.
            - name: credentials
              mountPath: /etc/runnel
              readOnly: true
      volumes:
        - name: credentials
          secret:
            secretName: runnel
            # 0440
            defaultMode: 288
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 100Gi
