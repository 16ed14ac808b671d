# Alert rules for Prometheus, for a job named `runnel`. docs/operate/monitoring.md says what to do about each.
# No rule fires for a suspension, which is somebody's wish and no failure.
groups:
  - name: runnel
    rules:
      # The sum keeps the alert pending while the cause changes.
      - alert: RunnelShardsStopped
        expr: sum by (job, instance) (runnel_stopped_shards) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds that {{ $value }} shards take no sends or cannot deliver. Run `runnel cluster status`"

      - alert: RunnelNodeCannotJoin
        expr: max by (job) (runnel_waiting_joiners) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A node is waiting to join. Run `runnel cluster status`"

      - alert: RunnelNodeDown
        expr: up{job="runnel"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: RunnelNodeNotServing
        expr: runnel_node_state{state="serving"} == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but does not serve"

      - alert: RunnelShortOfWitnesses
        expr: runnel_lacking_witnesses > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} confirms no writes, for lack of disk witnesses"

      - alert: RunnelDiskFull
        expr: runnel_disk_nearly_full == 1 or runnel_refuses_subjects == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is out of disk, so its shards have lost a replica or refuse sends"

      - alert: RunnelErasureOverdue
        expr: runnel_erasure_overdue == 1 or runnel_has_set_aside == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} may still have deleted data in its files"

      - alert: RunnelBackupOld
        expr: min without (instance) (runnel_backup_age_seconds > 0) > 26 * 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The last complete backup is over 26 hours old"

      - alert: RunnelNoBackup
        expr: max without (instance) (runnel_backup_age_seconds) == 0
        for: 26h
        labels: { severity: warning }
        annotations:
          summary: "The cluster has run for 26 hours, and has never been backed up"

      - alert: RunnelDiskFilling
        expr: runnel_disk_free_bytes / runnel_disk_size_bytes < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"

      - alert: RunnelRefusingCalls
        expr: rate(runnel_shed_total[2m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing calls, for overload or a full disk"

      - alert: RunnelSlowAcknowledgments
        expr: histogram_quantile(0.99, rate(runnel_acknowledgment_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One send in a hundred takes over 100 ms on {{ $labels.instance }}"

      - alert: RunnelSlowDisk
        expr: histogram_quantile(0.99, rate(runnel_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One sync in a hundred takes over 50 ms on {{ $labels.instance }}"

      - alert: RunnelReadsBehind
        expr: runnel_read_wait_seconds >= 3 or rate(runnel_late_reads_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Backlogs and replays wait for the disk of {{ $labels.instance }}"

      - alert: RunnelBucketFailing
        expr: rate(runnel_cold_failures_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} can't use the bucket of cold history"

      - alert: RunnelReplicaLagging
        expr: max by (job, follower) (runnel_replica_lag_entries) > 10000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.follower }} is {{ $value }} entries behind a leader"

      # One failure brings a burst of elections, which has left this window before the rule fires.
      - alert: RunnelElectionsGoOn
        expr: sum by (job) (increase(runnel_elections_total[5m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Shards keep losing their leaders"

      - alert: RunnelDamageFound
        expr: increase(runnel_damaged_replicas_total[1h]) > 0 or increase(runnel_damaged_segments_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damage on its disk"

      - alert: RunnelMessagesMissing
        expr: runnel_missing_messages > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found no intact copy of some damaged messages"

      # The counter catches a leap that began and ended between two scrapes.
      - alert: RunnelClockLeapt
        expr: runnel_clock_error_seconds > 0 or increase(runnel_clock_leaps_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The wall clock of {{ $labels.instance }} has leapt away from the cluster's time"

      # The node goes on with a key that may have been withdrawn, and would refuse its next start.
      - alert: RunnelFileRefused
        expr: runnel_file_refused > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} can't use its {{ $labels.file }} file"

      # The node will refuse all tokens when its --token-keys-grace is over.
      - alert: RunnelTokenKeysStale
        expr: runnel_token_keys_age_seconds > 600
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} can't fetch the identity provider's keys"

      # An administrator has done something of which the audit log has only a count.
      - alert: RunnelAuditLinesDropped
        expr: increase(runnel_audit_dropped_lines_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has dropped lines of its audit log"

      - alert: RunnelChannelsParked
        expr: sum by (job, topic) (runnel_parked_channels) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Parked channels in {{ $labels.topic }}: {{ $value }}"

      - alert: RunnelChannelsCrashLooping
        expr: sum by (job, topic) (runnel_crash_looping_channels) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Channels in {{ $labels.topic }} whose workers keep dying: {{ $value }}"

      - alert: RunnelUnreadTooLong
        expr: max by (job, topic) (runnel_oldest_due_age_seconds) > 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A message in {{ $labels.topic }} has been unread for over an hour"

      - alert: RunnelCertificateExpiring
        expr: runnel_certificate_left_seconds < 14 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 14 days. Run `runnel certs renew`"

      # A group needs a pool if it has turns to answer, or has had a pool in the last day and its topic has a backlog.
      - alert: RunnelPoolWithoutMembers
        expr: max by (job, topic, group) (runnel_pool_members) == 0 and (max by (job, topic, group) (runnel_pool_members{group="default"}) and on (job, topic) runnel_due_turns > 0 or max by (job, topic, group) (max_over_time(runnel_pool_members[1d])) > 0 and on (job, topic) runnel_oldest_due_age_seconds > 0)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.topic }} has work, and no worker in the group {{ $labels.group }}"

      - alert: RunnelPoolFull
        expr: sum by (job, topic) (runnel_pool_queued_channels) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Channels in {{ $labels.topic }} keep waiting for a worker to have room"

      # The servers of turns export this, under any job.
      - alert: RunnelSlowFirstTokens
        expr: histogram_quantile(0.9, sum by (job, topic, le) (rate(runnel_first_token_seconds_bucket[5m]))) > 10
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One turn in ten waits over 10 s for its first token in {{ $labels.topic }}"
