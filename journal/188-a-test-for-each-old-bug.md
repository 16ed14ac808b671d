# A deterministic test for each old bug

## The problem

The tests ran 17 seeds that had once failed. A seed's history depends on every timer and packet, so those seeds had stopped meeting
their bugs: with the fix of seed 1086802 reverted, for example, every test still passed. Entries 040, 108, 135 and 159 also describe
bugs that were planted by hand to show that the tests can fail. The edits were not kept, so nobody could repeat that.

## The options

- **Find a new failing seed for each bug.** It would last until the next change of timing.
- **Let a mutant name a range of seeds, and stop at the first failure.** This needs no new tests. But by 040 and 159 some of these bugs
  fail only 1 to 9 seeds of a range, so they would come to survive by chance, and each range must first pass as a whole.
- **Name a script or a unit test for every mutant.** It takes new tests, and each of them says what the rule is.

We chose the last. Every mutation in 040, 108, 135 and 159 is now a mutant, and so is every bug in the broker, the Rust client and
the judge that 041 and 096 record as fixed. The edits were written anew from those descriptions.

| Seeds | Mutants |
|---|---|
| 17 | `channel-round-rises-without-holder` |
| 84 | `client-idle-connection-pinged-late` |
| 95 | `client-ignores-called-off-handover` |
| 274, 317 | `move-promotion-not-noted` |
| 443 | `judge-rejects-lasting-parking` |
| 25841 | `clock-starts-on-two-that-disagree` |
| 46764 | `clock-ignores-the-one-that-is-right`, `clock-old-readings-outvote` |
| 82777 | `log-overloaded-leaders-deadlock` |
| 107168, 177709 | `clock-follows-a-step-hidden-by-a-pause` |
| 132740 | `judge-misses-regrouping` |
| 219064 | `log-hung-follower-counts-as-full` |
| 1062575 | `witness-blank-disk-set-aside` |
| 1086802 | `founder-takes-deletion-for-service` |
| 2000530 | `pool-absence-shortened-by-a-leap` |
| 2019936 | `pool-one-node-ends-a-member` |

The clock has been rewritten since its seeds failed, so its mutants plant the same wrong behaviour and not the old lines. The 17 seeds
still run, as seeds like any other.

## Wrong guesses

We expected these existing tests to kill their mutants, and they did not.

| Mutant | Why it survived | What kills it now |
|---|---|---|
| `pool-held-channel-offered` | The leader refuses the borrow, and the audit of offers only knows when a holder was last served | A script that counts the offers |
| `move-without-majority-takes-a-turn` | The script still heals the other shards in time without that check | A unit test of the review |
| `witness-blank-disk-set-aside` | In that script the empty disk does not need to outrun a mark | A script of the story in 096 |
| `witness-dead-node-not-taken-for-empty` | The witness model's story ended before the returned disk could begin a run, so it could not fail | The same story, with three more rounds of beats |
| `witness-dead-node-keeps-its-run` | It named that story too | A unit test |
| `move-deleted-replica-is-taken-back` | The fix has two parts, and we had undone only one | The same script, with both parts undone |

## Left out

The three bugs of entry 114 were planted in the built TypeScript client, and `scripts/mutants` runs only Cargo's tests.
