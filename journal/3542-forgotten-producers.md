# Forgotten producers

A stream keeps 1,024 producers, and forgets one that has been idle for 10 minutes when it needs the place. A repeat of that producer's first append was then stored again, and its older epochs were no longer fenced.
No record of a fixed size can tell every forgotten id from every new one, so some new producers must be refused.

| Option | New producers at epoch 0 that are refused |
|---|---|
| Never forget | All, after 1,024 |
| Keep the highest forgotten epoch | All, after the first has been forgotten. Stock clients begin at 0. |
| Keep four bytes of each id | None, but the record grows by up to 590 kB a day, and is copied by each call. |
| **That epoch, and a Bloom filter of 16 KiB with 7 probes** | Calculated: 1 in 10^9 after 1,000 have been forgotten, 1 in 480 after 10,000, and 1 in 5 after 30,000. |

A record that has forgotten anyone has 40 KiB of producers already. A refused producer gets `STALE_EPOCH` with the highest forgotten epoch, and can go on above it. A full filter is the second option.

Entries of format 7 must do what they did, so a new flag marks those that add to the filter. Producers that were forgotten before the upgrade are therefore not fenced.
