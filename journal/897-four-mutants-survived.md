# Four mutants survived

**The problem.** At aaa8069, the first 268 of 519 mutants were planted, and four survived. Later fixes had made each of their tests pass for another reason. The system was right in all four.

| Mutant | Why its test missed it | The change |
|---|---|---|
| `acquittal-of-a-frozen-worker`, `acquittal-outlasts-a-resume` | Their tests looked at a parking, which [no acquittal ends any more](751-a-parking-that-ended-by-itself.md). | Two new tests look at the count of attempts. |
| `channel-expiries-uncounted-at-a-handover` | The handover came 25 ms after the leader's periodic count, with no expiry in between. | A deletion moves that count by half a second. |
| `follow-judges-expiry-by-the-last-entry` | A quiet leader over quick links has no lease, so the follow waited for an entry anyway. | The links take 80 ms, which makes the lease last. |

**Wrong guesses.** Other values of `idle`, other moments for the follow, and keeping its record in memory all changed nothing.
