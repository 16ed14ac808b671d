# 601. Arrays of tiny elements took 33 times their size, and stalled nodes

**How it showed.** One token posted arrays of 10,000 digits. 40 MiB of them took 1,369 MiB on each disk, a bystander waited over a second, and in some runs leaders changed (`array-amplification`).

**Cause.** Each element is a message, which takes some 60 bytes and some work on every replica, however small it is.

**Fix.** A leader paces each subject's appends by what they cost beyond their upload: the bytes beyond eight times its size, and the messages beyond the first 100. It refuses with `LIMIT_REACHED`,
because `OVERLOADED` would have the HTTP server's client hold back every user's sends to that shard. The case now takes 19 MiB.

| What else was considered | Why not |
|---|---|
| Counting what is stored against the body's limit | The case's arrays take 660 KB, which is within it. Smaller ones would be multiplied just as much. |
| Storing an append's name and header once | The index's entries and the work for each message remain, and everything that moves messages would change. |
| Pacing only the bytes | This was tried. Elements of 12 digits stayed within eight times their size, and a million of them a second stalled a bystander for 1.3 s. |

**Tests.** `shares::appends_of_tiny_messages_are_paced_for_each_subject_and_ordinary_ones_are_not`, with the mutant `bounds-tiny-messages-not-paced`, and
`appends_of_very_many_messages_are_paced_whatever_their_size`.

**Cost.** A token's bulk load of tiny messages must slow down on a refusal. Callers without a token and the cluster's operators are trusted, and are not paced.
