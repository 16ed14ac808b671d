# Spans were counted from a time that lagged

**How it showed.** In `slow-clock-and-one-down`, one wall clock loses 8% while the third node is down. When that node returned, streams expired about 3 s early.
Over round trips of a second or more, back-offs ended up to 1 s early (seeds 12600367, 12600554, 22310067 and 22310104). The guarantees also admitted
that spans could end early if they began after a restart during a leap.

**Cause.** All three are one bug. An entry carried only the earliest bound on the time. Only suspensions were counted from the latest, and everything else
lost whatever the log later caught up.

**Fix.** When the bounds are more than 250 ms apart, the leader begins the entry with `Command::Doubt`, which gives the difference. Back-offs, leases, `idle`, `ttl`, `history`,
`abandon_after` and the memory of producers count from the entry's latest time, and still end by the log's.

Three things had to follow.

- A record's `active_at` never goes back, since its other times are stored as distances from it.
- The disk was reclaimed by the log's time, which could now be before a record lets a message go. The summary remembers the latest time that was ever in doubt, and for older
  messages reclamation asks the record.
- A leader whose two clocks jump an hour hears one peer a moment before the other, and in that moment counted spans from an hour ahead. When two clocks are suddenly
  over 500 ms apart, calls now wait for up to 2 s, in which a third is heard or the shards are handed over.

**Tests.** The three scripts `drift::nothing_ends_early_...` begin every kind of span and then end the doubt. Their mutant is `clock-doubt-not-logged`. The other mutants are
`clock-doubted-history-reclaimed` and `clock-sudden-dispute-logged`. The scripts' check of the log's time now looks at a message's time as well as at `active_at`.

**Cost.** Formats 4 have a new command and a new field in the summary. An entry is 3 or 4 bytes longer while the time is in doubt, and no longer otherwise. What begins then ends
late by up to the doubt, and `inspect` shows an `active_at` that is ahead by as much. Calls wait 2 s once, if a sudden difference cannot be settled.
Over slow links the log still lags by the delay of one way, which cannot be measured. That now only makes things late.
