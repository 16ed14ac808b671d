# 320. Replicas disagreed on a limit

**How it showed.** Two groups were removed from a topic while a node was rebuilt, and a channel was then filled to `max_unread_bytes`. The rebuilt node
acknowledged 72 sends as leader, and its successor had refused 29 of them (`replicas-disagree-on-a-limit`). Seed 20200243 showed a second difference: only
some replicas had the failure reason of a removed group.

**Cause.** A transfer sent each record settled, so the receiver had settled it once more than the others. That is harmless only if settling twice equals
settling once, and twice it did not. The estimate of a partly read backlog was rounded at each trim, and a removed group's reason stayed until the record was encoded.

**Fix.** Either of these would have been enough for the case, and we did both.

- A transfer sends a record as it is stored. Only the log now changes a record, apart from dropping a vacant one.
- Settling composes. A trim takes the bytes that do not divide evenly to lie in the first messages, a removed group takes its reason with it, and a name that
  is no longer in use is not marked as uncounted.

**Tests.** `settling_at_any_extra_moments_changes_no_later_outcome_or_record` plays every kind of change on three copies of a record: one left alone, one
settled at random moments, and one dropped when it is vacant. The simulator had compared settled records, and only where two checkpoints happened to fall on the same entry. It now compares
stored records, does so after every transfer, and compares sessions' outcomes wherever checkpoints fall. The seeds from 26,000,000 on set all four limits low.
The mutants are `transfer-settles-records`, `channel-backlog-rounds-at-each-trim` and `channel-keeps-a-removed-group-s-reason`.

**Cost.** A transfer decodes each record twice on each side. No format has changed, but the estimate has, so nodes from before and after this must not share a cluster.
