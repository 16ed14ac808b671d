# Three caveats of clients were read again

A second reading of [2341](2341-caveats-of-clients-that-were-tried-and-stay.md). No code was tried, and all three stay among the known issues.

**The loser of a `Promise.race`** has no general fix. With `hold.next().then((it) => it.text)`, the library sees exactly the same whether the result is awaited or has lost a race.

**From plain reads to events inside a character.** A plain read gives every confirmed byte, an event must be whole UTF-8, and no byte may come twice. One of these must go, or the read must be refused.
Events in base64 from a marked offset would be exact for a stock client, but an `EventSource` cannot see the header that says so.

**A forgotten producer** can be fixed, against what that entry suggests: only the record is bounded, and forgotten names could be keys of their own in the index. Each first append would then need a lookup,
and splits, transfers, backups and erasure would all have to carry those keys.
