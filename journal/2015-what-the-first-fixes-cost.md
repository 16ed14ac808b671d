# What the first fixes cost

Release builds of `a6452b6b` and `2783ea6d` ran alternately, three times each, on a virtual machine with 32 cores that ran nothing else. Each run measured 10 s after 3 s of warming up, and none had a violation.

| Scenario | Figure | `a6452b6b` | `2783ea6d` |
|---|---|---|---|
| `dense` | CPU for a message, µs | 96.8, 91.8, 94.4 | 93.7, 102.3, 88.3 |
| | p99, ms | 19.5, 12.5, 12.9 | 11.8, 14.0, 12.7 |
| `tokens-secure` | CPU for a message, µs | 8.55, 8.59, 8.79 | 8.81, 8.73, 8.92 |
| | p99, ms | infinite, 261, 176 | 446, 201, 220 |
| | Failed sends | 766,157, 0, 0 | 5,003, 0, 0 |

`dense` shows no change. `tokens-secure` takes 2.5% more CPU by the medians, with ranges that overlap and up to 1.9 cores stolen. The costs to backups, erasure and turns have not been measured.

## Under faults

A development build ran two scenarios for 60 s on crowded cores, with two wiped nodes, five splits, a kill, a pause and a cut. Both ended with equal replicas and no violation.

| Scenario | Size | Sends |
|---|---|---|
| `tidewell` | A tenth, on nine nodes | 743,923, of which none failed |
| `tokens` | A twentieth | 6.9M. Another 120,209 were refused or given up. |
