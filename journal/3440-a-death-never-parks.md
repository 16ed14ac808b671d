# A death never parks

## The problem

A poison message, a SIGTERM and a slow reconnect look alike to the broker, and a death parked a channel if its loan had run alone. So a rolling restart of a quiet pool
parked harmless jobs (`a-rolling-restart-parks-jobs-of-a-quiet-pool`). To get a loan alone we had isolated loans, overdue offers, last attempts, shared last attempts and drains.
Those had three known issues of their own, and on a single server the last attempts of innocent turns waited for each other.

The new rule is that only `fail` parks, and a death backs off for longer each time. One poison message must still delay no innocent turn by more than a minute.

## The options

I compared policies in a throwaway model: steps of 0.1 s, a restart of 1.5 s, 400 s, 20 seeds, and answers that resume where they broke off. A cell has the longest time for
which any innocent turn had no server, and in brackets the seeds in which that was over 60 s. The poison message kills after 0.1 s (fast), 12 s (slow), or 1.2 to 6.8 s at random (irregular).

| Policy | 1 server, 50 turns of 3 s, fast | 1 server, 50 of 200 s, fast | 1 server, 50 of 200 s, slow | 3 servers, 60 of 200 s, fast | 1 server, 20 of 200 s, irregular | Servers killed by the fast one |
|---|---|---|---|---|---|---|
| 10 minutes where it would have parked, isolation, no drains | 400 s (17) | 400 s (20) | 352 s (20) | 400 s (8) | 389 s (19) | 4 |
| The same with 30 s, 150 s and 600 s, at random | 200 s (14) | 399 s (20) | 349 s (20) | 197 s (12) | 383 s (20) | 6 |
| Grows unless the loan lasted 1.25 times the last, isolation | 30 s (0) | 93 s (3) | 339 s (20) | 36 s (0) | 366 s (19) | 7 |
| Grows with repeated deaths, isolation | 27 s (0) | 39 s (0) | 337 s (3) | 29 s (0) | 373 s (20) | 6 |
| **Grows with repeated deaths, no isolation** | 39 s (0) | 23 s (0) | 51 s (0) | 10 s (0) | 374 s (20) | 6 |

- **The plan that I began with fails.** A back-off that depends only on the count of deaths is the same for a poison message and for every turn that shared its servers.
  Without drains nothing separates them, and they all wait for ten minutes.
- **Keeping the drains** and backing off in place of parking would have been the smallest change. I did not model it. Each innocent turn with three deaths would still have waited for a server of its own, one after another.
- **What separates them is time.** If back-offs are random, the loans begin at different moments. The poison message dies as far into its loan as before, and no other does, except by chance.
  The test has to be two-sided: a turn that begins after the poison message has a shorter loan than before, and a one-sided test blames it.
- **Isolation made it worse,** which I had not expected. Overdue channels all begin at once, which undoes the random order. So it went too.
- **A tolerance of 10% failed** for the slow message in 10 to 20 seeds, and 3% did not.

## The choice

A death that repeats the one before raises the back-off, and any other resets it. From the seventh death on each raises it, so that no message kills for ever.
A loan that got twice as far as the last is excused from that: with two servers and the irregular message it cut the longest wait from 198 s to 57 s.

The rule is a guess, but a wrong guess now costs only time. The leader puts the loan's duration and a random byte into the command, so replicas agree.
`runnel turns serve` reports the death of its handler in the same way, where it used to call `fail`. A rolling restart of that handler had the same fault.

The price is more dead servers: five in the first minute and about ten in three days, where four were the end of it.

Old logs must replay as they did, so `format7.rs` keeps the old counting for the old commands.

## On real processes

`a-poison-message-delays-nobody-for-a-minute` runs ten scenes at once, with the default settings. This is one run of the dev build, on four shared cores of a very busy machine.
The busy scenes also get a new turn every second. The servers killed are counted until the last answer has ended, after about two minutes.

| Servers | Kills after | Running answers | Longest delay of an innocent turn | Servers killed |
|---|---|---|---|---|
| 1 | 0.3 s | 1 of 90 s | 14.4 s | 5 |
| 1 | 0.3 s | 40 of 90 s | 37.1 s | 8 |
| 1 | 15 s | 1 of 90 s | 10.6 s | 5 |
| 1 | 15 s | 40 of 90 s | 13.2 s | 5 |
| 3 | 0.3 s | 1 of 90 s | 0.2 s | 5 |
| 3 | 0.3 s | 40 of 90 s | 9.9 s | 5 |
| 3 | 15 s | 1 of 90 s | 1.5 s | 5 |
| 3 | 15 s | 40 of 90 s | 11.0 s | 5 |
| 1 | 1 to 7 s | 20 of 20 s | 14.1 s | 11 |
| 3 | 1 to 7 s | 20 of 90 s | 14.2 s | 10 |

The eight deaths in the second row suggest that a starved server makes a regular message look irregular.

## What is left

A message that kills the only server at irregular times cannot be told from long answers beside it. A round of back-offs of 16 s clears about half of them, and a minute has room for two such rounds.
Six variants that weighed the durations in other ways left 18% to 31% of 20 answers waiting for over a minute, against 45% without the excuse above and 29% with it. That is a known issue.

Many poison messages at once are another. In `poison-parks-a-bystander`, twenty of them killed two workers 80 times. The harmless job shared ten of those deaths, and was still backing off after two minutes.
The drains used to get it through. [3610](3610-drains-or-back-offs.md) brought a little isolation back for that.
