# Appends that no quota counted filled a shard's log

**Found by** an independent test. A subject with a quota of 20 messages a second repeated large batches with a stale `stream_seq`, and over half of a bystander's POSTs got 503. It also had 4M closes accepted in 15 s.

**Cause.** An append that will store nothing is logged uncharged, so that it gets its true verdict at the quota. Nothing limited how many.

**Fix.** Under a quota with a rate, appends that store no message have a pace of their own on each node: ten times the quota, and at least 5,000 or 1 MiB a second. Beyond 4 s of that they get `QUOTA_EXCEEDED`.
`OVERLOADED` would have been wrong, since the HTTP server's one client would then slow down for all of its callers.

**Cost.** Such a subject's heartbeats count too, so it can keep open only about 25,000 streams on a node that each beat every 5 s, or more with a quota above 500 messages a second.

**Test.** `a_subject_with_a_rate_cannot_fill_the_log_with_appends_that_store_no_message`, with the mutant `quota-ignores-empty-appends`.
