# A raised quota did not hold at once

**Found by** an independent test of HTTP and quotas, as `a-raised-quota-ends-live-reads`. It also saw a raised rate refuse for 45 s more.

**How it showed.** After a quota of two live reads was raised to ten, four more at another node ended the first two.

**Cause.** A node judged its reads by the quota of the last one that it had admitted. A rate's debt was kept as a time, which a higher rate did not shorten.

**Fix.** A node takes a topic's higher quota for its reads when it hears of it. It cannot hear of a new token's, so it also never ends a read that it has once seen within the quota: only reads that raced can pass one.
A debt remembers its quota, and shrinks in proportion when it meets a higher one, at the nodes and at the seat. It never grows for a lower one. Going by the latest quota would let a subject with two tokens shrink its debt again and again.

**Tests.** In the ledger, `a_topic_s_raised_quota_ends_no_live_read_within_it`, `a_token_with_a_higher_quota_ends_no_live_read_of_an_earlier_token` and `a_raised_rate_pays_off_the_old_debt_at_every_node`.
