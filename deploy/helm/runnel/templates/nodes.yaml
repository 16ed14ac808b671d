apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: runnel
spec:
  serviceName: runnel
  replicas: {{ .Values.replicas }}
  # Founders all wait for `runnel cluster init`, and nodes that restart at once wait for each other.
  podManagementPolicy: Parallel
  # A rolling update would delete a pod while another is down, whatever the disruption budget says. So a change of the
  # template restarts nothing, and deploy/roll replaces each pod once the cluster can spare it.
  updateStrategy:
    type: OnDelete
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
      {{- include "runnel.pod" . | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: runnel
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: runnel
      {{- end }}
      containers:
        - name: runnel
          {{- include "runnel.container" . | nindent 10 }}
          command: [start-pod]
          env:
            - name: RUNNEL_SHARDS
              value: {{ .Values.shards | quote }}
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
              value: runnel.$(NAMESPACE).svc.{{ .Values.clusterDomain }}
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
            requests:
              cpu: {{ .Values.cpu | quote }}
              memory: {{ .Values.memory | quote }}
            limits:
              memory: {{ .Values.memory | quote }}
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
            secretName: {{ .Values.secret | quote }}
            # 0440
            defaultMode: 288
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size | quote }}
