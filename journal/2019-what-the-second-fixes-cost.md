# What the fixes up to `973c46e2` cost

The method is that of [2015](2015-what-the-first-fixes-cost.md). No run had a violation or a failed send.

| Scenario | Figure | `a6452b6b` | `973c46e2` |
|---|---|---|---|
| `dense` | CPU for a message, µs | 95.8, 94.7, 92.5 | 95.4, 94.8, 90.3 |
| | p99, ms | 27.5, 20.5, 15.4 | 19.8, 16.3, 18.7 |

That shows no change. Nothing else was measured again.
