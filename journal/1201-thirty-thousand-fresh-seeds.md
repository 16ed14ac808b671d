# Ten of 30,000 fresh seeds failed, and ten of 621 mutants needed attention

**The seeds** ran shortly after 0e1486e: 5,000 from 18 families, at each of the offsets 360,000 to 365,000. None lost, repeated or reordered a message. The causes below come from reading each run's faults and last state.

| Seeds | What failed | Cause | At fd3bc17 |
|---|---|---|---|
| 12363004, 22361130, 22365003, 22365107 | A read since a time left a message out. | Links took about a second or more, which is [683](683-what-slow-links-cannot-tell.md). | Two fail. |
| 22361096, 22362110 | A shard with a majority did not serve. | One of a node's witnesses was away, and another waited on an empty folder for some other shard's leader. | One fails. |
| 12362084, 12364108, 22363140, 22365037 | Status said that nodes lacked witnesses, where the judge saw no reason for that. | One witness was cut off, and another had just returned or was empty. | All fail. |

The last six fit the known issue of too many lost witnesses. No fix was tried: to count an empty folder's records loses data ([1120](1120-a-returned-volume-revived-an-excuse.md)).
`nodes_serve_although_one_witness_is_away_and_another_is_empty_or_has_just_returned` has two of them, and is expected to fail.
Seed 16350040, from another run, fails with "the log's time is behind" while only two nodes run and a clock drifts. It fails at fd3bc17 too, and fits [553](553-two-clocks-that-nothing-tells-apart.md).

**The mutants.** All of `scripts/mutants` ran at fd3bc17. One no longer compiled, and nine survived, mostly because a script's timing had shifted. The first was planted afresh, and each of the others now has a sharper test. All ten are killed.

**Chaos.** `chaos` and `chaos-long` ran once each at 0e1486e, with `--history`, and had no violation.
