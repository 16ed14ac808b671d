# For `promtool test rules`. Each case has a time at which its rule must be quiet, and one at which it must fire.
rule_files: [alerts.yaml]
tests:
  - name: an election is no outage, but a shard that stays stopped is, even if the cause changes
    interval: 1m
    input_series:
      - { series: 'runnel_stopped_shards{job="runnel",instance="a",cause="unknown"}', values: 0 4 0 0 2 0 0 }
      - { series: 'runnel_stopped_shards{job="runnel",instance="a",cause="down"}', values: 0 0 0 0 0 2 2 }
    alert_rule_test:
      - { alertname: RunnelShardsStopped, eval_time: 1m }
      - alertname: RunnelShardsStopped
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, job: runnel }
            exp_annotations: { summary: "a finds that 2 shards take no sends or cannot deliver. Run `runnel cluster status`" }

  - name: a node may take a moment to join, and asks one member after another
    interval: 1m
    input_series:
      - { series: 'runnel_waiting_joiners{job="runnel",instance="a"}', values: 0 1 0 0 1 0 }
      - { series: 'runnel_waiting_joiners{job="runnel",instance="b"}', values: 0 0 0 0 0 1 }
    alert_rule_test:
      - { alertname: RunnelNodeCannotJoin, eval_time: 1m }
      - alertname: RunnelNodeCannotJoin
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, job: runnel }
            exp_annotations: { summary: "A node is waiting to join. Run `runnel cluster status`" }

  - name: a restart is no loss, and other jobs are not ours
    interval: 1m
    input_series:
      - { series: 'up{job="runnel",instance="a"}', values: 1 0 1 0 0 0 }
      - { series: 'up{job="other",instance="b"}', values: 0x5 }
    alert_rule_test:
      - { alertname: RunnelNodeDown, eval_time: 1m }
      - alertname: RunnelNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, job: runnel }
            exp_annotations: { summary: "a does not answer" }

  - name: a node may take some time to catch up
    interval: 1m
    input_series:
      - { series: 'runnel_node_state{instance="a",state="serving"}', values: 0x20 }
      - { series: 'runnel_node_state{instance="b",state="waiting"}', values: 0x20 }
    alert_rule_test:
      - { alertname: RunnelNodeNotServing, eval_time: 10m }
      - alertname: RunnelNodeNotServing
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, state: serving }
            exp_annotations: { summary: "a runs, but does not serve" }

  - name: a lack of disk witnesses is told at once
    interval: 1m
    input_series:
      - { series: 'runnel_lacking_witnesses{instance="a"}', values: 0 3 }
    alert_rule_test:
      - { alertname: RunnelShortOfWitnesses, eval_time: 0m }
      - alertname: RunnelShortOfWitnesses
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a confirms no writes, for lack of disk witnesses" }

  - name: a full disk is told at once
    interval: 1m
    input_series:
      - { series: 'runnel_disk_nearly_full{instance="a"}', values: 0 1 }
    alert_rule_test:
      - { alertname: RunnelDiskFull, eval_time: 0m }
      - alertname: RunnelDiskFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a is out of disk, so its shards have lost a replica or refuse sends" }

  - name: an old backup is told once for the cluster, even if a node knows of no backup
    interval: 1m
    input_series:
      - { series: 'runnel_backup_age_seconds{instance="a"}', values: 93000+60x20 }
      - { series: 'runnel_backup_age_seconds{instance="b"}', values: 93001+60x20 }
      - { series: 'runnel_backup_age_seconds{instance="c"}', values: 0x20 }
    alert_rule_test:
      - { alertname: RunnelBackupOld, eval_time: 10m }
      - alertname: RunnelBackupOld
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The last complete backup is over 26 hours old" }

  - name: a cluster whose backups have never worked is told
    interval: 1m
    input_series:
      - { series: 'runnel_backup_age_seconds{instance="a"}', values: 0x1620 }
      - { series: 'runnel_backup_age_seconds{instance="b"}', values: 0x1620 }
    alert_rule_test:
      - { alertname: RunnelNoBackup, eval_time: 25h }
      - alertname: RunnelNoBackup
        eval_time: 27h
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "The cluster has run for 26 hours, and has never been backed up" }

  - name: a bucket that keeps failing is told, and one failure is not
    interval: 1m
    input_series:
      - { series: 'runnel_cold_failures_total{instance="a"}', values: 0+2x20 }
      - { series: 'runnel_cold_failures_total{instance="b"}', values: 0 1x19 }
    alert_rule_test:
      - alertname: RunnelBucketFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a can't use the bucket of cold history" }

  - name: a node that has not erased is told once it has had an hour to catch up
    interval: 1m
    input_series:
      - { series: 'runnel_erasure_overdue{instance="a"}', values: 1x61 }
    alert_rule_test:
      - { alertname: RunnelErasureOverdue, eval_time: 59m }
      - alertname: RunnelErasureOverdue
        eval_time: 61m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a may still have deleted data in its files" }

  - name: a filling disk is told early
    interval: 1m
    input_series:
      - { series: 'runnel_disk_free_bytes{instance="a"}', values: 50x10 10x10 }
      - { series: 'runnel_disk_size_bytes{instance="a"}', values: 100x21 }
    alert_rule_test:
      - { alertname: RunnelDiskFilling, eval_time: 10m }
      - alertname: RunnelDiskFilling
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has 10% of its disk free" }

  - name: one burst of refusals passes
    interval: 1m
    input_series:
      - { series: 'runnel_shed_total{instance="a"}', values: 0 50x9 60+10x10 }
    alert_rule_test:
      - { alertname: RunnelRefusingCalls, eval_time: 6m }
      - alertname: RunnelRefusingCalls
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a keeps refusing calls, for overload or a full disk" }

  - name: only the slow node is named
    interval: 1m
    input_series:
      - { series: 'runnel_acknowledgment_seconds_bucket{instance="a",le="0.1"}', values: 0+90x30 }
      - { series: 'runnel_acknowledgment_seconds_bucket{instance="a",le="1.0"}', values: 0+100x30 }
      - { series: 'runnel_acknowledgment_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x30 }
      - { series: 'runnel_acknowledgment_seconds_bucket{instance="b",le="0.1"}', values: 0+100x30 }
      - { series: 'runnel_acknowledgment_seconds_bucket{instance="b",le="1.0"}', values: 0+100x30 }
      - { series: 'runnel_acknowledgment_seconds_bucket{instance="b",le="+Inf"}', values: 0+100x30 }
    alert_rule_test:
      - { alertname: RunnelSlowAcknowledgments, eval_time: 5m }
      - alertname: RunnelSlowAcknowledgments
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "One send in a hundred takes over 100 ms on a" }

  - name: only the slow disk is named
    interval: 1m
    input_series:
      - { series: 'runnel_sync_seconds_bucket{instance="a",le="0.05"}', values: 0+90x30 }
      - { series: 'runnel_sync_seconds_bucket{instance="a",le="1.0"}', values: 0+100x30 }
      - { series: 'runnel_sync_seconds_bucket{instance="a",le="+Inf"}', values: 0+100x30 }
      - { series: 'runnel_sync_seconds_bucket{instance="b",le="0.05"}', values: 0+100x30 }
      - { series: 'runnel_sync_seconds_bucket{instance="b",le="1.0"}', values: 0+100x30 }
      - { series: 'runnel_sync_seconds_bucket{instance="b",le="+Inf"}', values: 0+100x30 }
    alert_rule_test:
      - { alertname: RunnelSlowDisk, eval_time: 5m }
      - alertname: RunnelSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "One sync in a hundred takes over 50 ms on a" }

  - name: reads that keep waiting or being refused, and not one short drain
    interval: 1m
    input_series:
      - { series: 'runnel_read_wait_seconds{instance="a"}', values: 8x12 }
      - { series: 'runnel_read_wait_seconds{instance="b"}', values: 0x7 8 8 0 0 }
      - { series: 'runnel_late_reads_total{instance="c"}', values: 0+5x12 }
    alert_rule_test:
      - alertname: RunnelReadsBehind
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "Backlogs and replays wait for the disk of a" }
          - exp_labels: { severity: warning, instance: c }
            exp_annotations: { summary: "Backlogs and replays wait for the disk of c" }

  - name: a follower is named once, whoever leads
    interval: 1m
    input_series:
      - { series: 'runnel_replica_lag_entries{instance="a",follower="3"}', values: 20000x12 }
      - { series: 'runnel_replica_lag_entries{instance="b",follower="3"}', values: 15000x12 }
      - { series: 'runnel_replica_lag_entries{instance="b",follower="1"}', values: 2x12 }
    alert_rule_test:
      - { alertname: RunnelReplicaLagging, eval_time: 5m }
      - alertname: RunnelReplicaLagging
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning, follower: "3" }
            exp_annotations: { summary: "Node 3 is 20000 entries behind a leader" }

  - name: one failover passes
    interval: 1m
    input_series:
      - { series: 'runnel_elections_total{instance="a"}', values: 0 40x19 41+1x20 }
    alert_rule_test:
      - { alertname: RunnelElectionsGoOn, eval_time: 17m }
      - alertname: RunnelElectionsGoOn
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "Shards keep losing their leaders" }

  - name: a leap of a clock is told at once, however short, and for as long as it lasts
    interval: 1m
    input_series:
      - { series: 'runnel_clock_leaps_total{instance="a"}', values: 0 0 1x30 }
      - { series: 'runnel_clock_error_seconds{instance="a"}', values: 0x32 }
      - { series: 'runnel_clock_leaps_total{instance="b"}', values: 0 0 1x30 }
      - { series: 'runnel_clock_error_seconds{instance="b"}', values: 0 0 86400x30 }
    alert_rule_test:
      - { alertname: RunnelClockLeapt, eval_time: 1m }
      - alertname: RunnelClockLeapt
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "The wall clock of a has leapt away from the cluster's time" }
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: "The wall clock of b has leapt away from the cluster's time" }
      - alertname: RunnelClockLeapt
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: "The wall clock of b has leapt away from the cluster's time" }

  - name: a file that is refused for longer than a copy takes
    interval: 1m
    input_series:
      - { series: 'runnel_file_refused{instance="a",file="token_keys"}', values: 0 1 0 1x5 }
    alert_rule_test:
      - { alertname: RunnelFileRefused, eval_time: 2m }
      - alertname: RunnelFileRefused
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, file: token_keys }
            exp_annotations: { summary: "a can't use its token_keys file" }

  - name: an audit log that drops an administrator's line is told of
    interval: 1m
    input_series:
      - { series: 'runnel_audit_dropped_lines_total{instance="a"}', values: 0 0 0 7x3 }
    alert_rule_test:
      - { alertname: RunnelAuditLinesDropped, eval_time: 2m }
      - alertname: RunnelAuditLinesDropped
        eval_time: 4m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a has dropped lines of its audit log" }

  - name: an identity provider's long outage is told of
    interval: 1m
    input_series:
      - { series: 'runnel_token_keys_age_seconds{instance="a"}', values: 0+60x12 }
    alert_rule_test:
      - { alertname: RunnelTokenKeysStale, eval_time: 9m }
      - alertname: RunnelTokenKeysStale
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a can't fetch the identity provider's keys" }

  - name: damage is told though it is repaired
    interval: 1m
    input_series:
      - { series: 'runnel_damaged_replicas_total{instance="a"}', values: 0 0 0 1x30 }
    alert_rule_test:
      - { alertname: RunnelDamageFound, eval_time: 2m }
      - alertname: RunnelDamageFound
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has found damage on its disk" }

  - name: a damaged message is told, and more loudly if it is not repaired
    interval: 1m
    input_series:
      - { series: 'runnel_damaged_segments_total{instance="a"}', values: 0 0 0 1x30 }
      - { series: 'runnel_missing_messages{instance="a"}', values: 0 0 0 1x30 }
    alert_rule_test:
      - { alertname: RunnelMessagesMissing, eval_time: 5m }
      - alertname: RunnelDamageFound
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a has found damage on its disk" }
      - alertname: RunnelMessagesMissing
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a has found no intact copy of some damaged messages" }

  - name: parked channels are added up
    interval: 1m
    input_series:
      - { series: 'runnel_parked_channels{instance="a",topic="chat"}', values: 0x9 1x9 }
      - { series: 'runnel_parked_channels{instance="b",topic="chat"}', values: 0x9 2x9 }
    alert_rule_test:
      - { alertname: RunnelChannelsParked, eval_time: 9m }
      - alertname: RunnelChannelsParked
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, topic: chat }
            exp_annotations: { summary: "Parked channels in chat: 3" }

  - name: a short crash loop wakes nobody
    interval: 1m
    input_series:
      - { series: 'runnel_crash_looping_channels{instance="a",topic="chat"}', values: 0 1 0x7 1x9 }
    alert_rule_test:
      - { alertname: RunnelChannelsCrashLooping, eval_time: 1m }
      - alertname: RunnelChannelsCrashLooping
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning, topic: chat }
            exp_annotations: { summary: "Channels in chat whose workers keep dying: 1" }

  - name: what is unread for being suspended wakes nobody, and hides no backlog
    interval: 1m
    input_series:
      - { series: 'runnel_oldest_unread_age_seconds{instance="a",topic="chat"}', values: 7200+60x20 }
      - { series: 'runnel_suspended_channels{instance="a",topic="chat"}', values: 1x20 }
      - { series: 'runnel_oldest_due_age_seconds{instance="a",topic="chat"}', values: 0x9 7200+60x10 }
    alert_rule_test:
      - { alertname: RunnelUnreadTooLong, eval_time: 9m }
      - alertname: RunnelUnreadTooLong
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, topic: chat }
            exp_annotations: { summary: "A message in chat has been unread for over an hour" }

  - name: only a topic that needs a pool misses its members
    interval: 1m
    input_series:
      - { series: 'runnel_pool_members{instance="a",topic="turns",group="default"}', values: 0x20 }
      - { series: 'runnel_pool_members{instance="b",topic="turns",group="default"}', values: 2x9 0x10 }
      - { series: 'runnel_pool_members{instance="b",topic="turns",group="billing"}', values: 3x20 }
      - { series: 'runnel_pool_members{instance="b",topic="turns",group="audit"}', values: 0x20 }
      - { series: 'runnel_due_turns{instance="a",topic="turns"}', values: 1x20 }
      - { series: 'runnel_pool_members{instance="a",topic="jobs",group="default"}', values: 1x9 0x10 }
      - { series: 'runnel_oldest_due_age_seconds{instance="a",topic="jobs"}', values: 5x20 }
      - { series: 'runnel_pool_members{instance="a",topic="done",group="default"}', values: 1x9 0x10 }
      - { series: 'runnel_oldest_due_age_seconds{instance="a",topic="done"}', values: 0x20 }
      - { series: 'runnel_pool_members{instance="a",topic="held",group="default"}', values: 0x20 }
      - { series: 'runnel_oldest_due_age_seconds{instance="a",topic="held"}', values: 5x20 }
    alert_rule_test:
      - { alertname: RunnelPoolWithoutMembers, eval_time: 11m }
      - alertname: RunnelPoolWithoutMembers
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical, topic: turns, group: default }
            exp_annotations: { summary: "turns has work, and no worker in the group default" }
          - exp_labels: { severity: critical, topic: jobs, group: default }
            exp_annotations: { summary: "jobs has work, and no worker in the group default" }

  - name: full pools, slow first tokens and ending certificates
    interval: 1m
    input_series:
      - { series: 'runnel_pool_queued_channels{instance="a",topic="turns"}', values: 3x20 }
      - { series: 'runnel_pool_queued_channels{instance="a",topic="bursts"}', values: 3x7 0 3x10 }
      - { series: 'runnel_first_token_seconds_bucket{topic="turns",le="10"}', values: 0+8x20 }
      - { series: 'runnel_first_token_seconds_bucket{topic="turns",le="30"}', values: 0+10x20 }
      - { series: 'runnel_first_token_seconds_bucket{topic="turns",le="+Inf"}', values: 0+10x20 }
      - { series: 'runnel_certificate_left_seconds{instance="a"}', values: 86400x20 }
      - { series: 'runnel_certificate_left_seconds{instance="b"}', values: 8640000x20 }
    alert_rule_test:
      - alertname: RunnelPoolFull
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, topic: turns }
            exp_annotations: { summary: "Channels in turns keep waiting for a worker to have room" }
      - alertname: RunnelSlowFirstTokens
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, topic: turns }
            exp_annotations: { summary: "One turn in ten waits over 10 s for its first token in turns" }
      - alertname: RunnelCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The certificate of a ends within 14 days. Run `runnel certs renew`" }
