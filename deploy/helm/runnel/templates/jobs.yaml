{{- $jobs := dict }}
{{- with .Values.backup }}
{{- if .archive }}
{{- $_ := set $jobs "backup" (dict "schedule" .schedule "args" (list "backup" "--to" .archive)) }}
{{- $_ := set $jobs "prune-backups" (dict "schedule" .pruneSchedule "args" (list "backup" "prune" "--keep-within" .keepWithin .archive)) }}
{{- end }}
{{- end }}
{{- if .Values.coldHistory.prune }}
{{- $_ := set $jobs "prune-bucket" (dict "schedule" .Values.coldHistory.pruneSchedule "args" (list "cluster" "prune-bucket")) }}
{{- end }}
{{- range $name, $job := $jobs }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: runnel-{{ $name }}
spec:
  schedule: {{ quote $job.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        metadata:
          labels:
            # With the nodes' label, the services and the disruption budget would take a job for a node.
            app.kubernetes.io/name: runnel-job
        spec:
          restartPolicy: Never
          {{- include "runnel.pod" $ | nindent 10 }}
          containers:
            - name: runnel
              {{- include "runnel.container" $ | nindent 14 }}
              args: {{ toJson $job.args }}
              env:
                - name: RUNNEL_SERVERS
                  value: runnel.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}:7400
                - name: RUNNEL_CLUSTER
                  valueFrom:
                    configMapKeyRef: { name: runnel, key: cluster, optional: true }
                - name: RUNNEL_TLS
                  value: /etc/runnel
                {{- if $.Values.backup.keySecret }}
                - name: RUNNEL_BACKUP_KEY_FILE
                  value: /etc/runnel-backup/key
                {{- end }}
              volumeMounts:
                - { name: credentials, mountPath: /etc/runnel, readOnly: true }
                - { name: scratch, mountPath: /tmp }
                {{- if $.Values.backup.keySecret }}
                - { name: backup-key, mountPath: /etc/runnel-backup, readOnly: true }
                {{- end }}
          volumes:
            # 288 is 0440.
            - name: credentials
              secret: { secretName: {{ quote $.Values.secret }}, defaultMode: 288 }
            - name: scratch
              emptyDir: {}
            {{- with $.Values.backup.keySecret }}
            - name: backup-key
              secret: { secretName: {{ quote . }}, defaultMode: 288 }
            {{- end }}
{{- end }}
