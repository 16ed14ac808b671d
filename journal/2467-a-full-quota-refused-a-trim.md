# A full quota refused a trim

**How it showed.** An independent test of turns and adapters found it. A subject at its quota of stored bytes could not free any by trimming (`a-full-quota-refuses-a-trim`).

**Cause.** A trim appends a record.

**Fix.** In a topic of turns, an append that trims may pass the quota by as much again, up to 4 MiB. Exempting it would have let its subject store without limit. Full disks still refuse it, and take a deletion.

**Test.** `quotas::a_trim_of_turns_has_a_bounded_headroom_above_a_quota_of_stored_bytes`.
