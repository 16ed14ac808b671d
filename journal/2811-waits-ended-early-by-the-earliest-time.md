# Waits and trims of turns ended early under doubtful clocks

An independent test of turns found three faults. Turns knew the cluster's time as one number, which is the earliest that it can be.

| Case | What went wrong | Fix |
|---|---|---|
| `a-late-answer-shortens-a-turn-s-wait` | A span was counted from a reading that had been held up. | A wait or a postponement for a span takes a fresh one. |
| `one-slow-clock-ends-waits-and-trims-early` | Spans were counted from the earliest time, and so were records' ages. | An inspect tells of the present doubt, and of the shard's past ones. |
| `corrected-clocks-end-a-turn-s-wait-early` | A time of day was compared with the log's time, which keeps its lead. | An inspect tells of the lead. An `end` says that its `until` is a time of day, and a reply has the lead, so that all readers agree. |

A read since the cutoff would have needed no new field. But a trimmed channel knows only roughly how young its lost messages were, and would refuse it.

**Cost.** One more inspect for each trim, and for each wait or postponement for a span.

**Test.** Those three cases.
