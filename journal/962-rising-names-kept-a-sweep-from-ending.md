# Rising names kept a sweep from ending

**How it showed.** A tester of the broker's core found it, with no fault. A pool had a steady backlog of 12,000 jobs that were named by a counter.
A job that had failed once, and one with a lower name, were still not lent after 48,000 other loans.

**Cause.** What does not fit in a pool's queue waits for the next sweep. Each page of a sweep takes a fresh view of the index, so the present one kept meeting new names ahead of it, and never ended.
A recount, a restamp and the search for unread deferred holds could be outrun in the same way, by births faster than their pace.

**Fix.** A sweep notes the shard's newest life when it begins, and passes over later ones. Every caller already follows changes by itself, so it has had their news.
After a page of only such channels, the sweep asks for the next at once, and for twice as many. The caller still gets no more records than it asked for.

| Option | Why not |
|---|---|
| Stop at the last name that existed at the start | With two rising prefixes, the sweep never gets past the first. |
| Keep one view of the index for the whole sweep | A slow pool would keep deleted tables on disk for hours. |

**Cost.** Under a backlog, a new channel waits for the next round even if its name is ahead of the sweep, and its record is read once more.

**Tests.** `rising-names-starve-a-channel` passes. `a_lasting_backlog_of_rising_names_starves_no_channel_with_a_lower_name` has the mutant `pool-sweep-chases-rising-names`,
and `a_recount_is_not_paced_through_channels_that_were_born_since_it_began` has `sweep-paced-through-births`.
