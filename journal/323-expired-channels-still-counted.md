# 323. Expired channels still counted

**How it showed.** Sixty channels were suspended for 1 to 60 days, in a topic with an `idle` of 3 s. First sends were then refused when 89 of the 300 allowed channels existed
(`expired-channels-still-count`).

**Cause.** The census kept ends in 48 spans, and merged the two narrowest when it needed room. With distant ends in most of them, the near ones grew into one span of up to a day, in which
nothing passed. Long expiries of streams did the same. Merging distant spans first would only have put that off until their own time came.

**Fix.** `census/deadlines.rs` rounds each end up by at most a twentieth of its own distance, and never adds to a bucket that is later than that.

**Tests.** `distant_ends_do_not_keep_near_ones_counted_even_when_their_own_time_comes`, with the mutant `channel-census-rounds-by-the-furthest-end`.

**Cost.** A count has under 100 buckets for one `idle`, where it had 48 spans, and at worst about 1,200 buckets of 10 bytes. A bucket is stored as a span without its start.
