# The whole history, and effects in the simulator

## A handler's history is still whole by default

After 5,000 turns of 2 kB, the first token takes [180 to 210 ms](1761-conversations-of-any-length.md) unless `history` is set. A handler of `4c8de10f` gets a plain list, which it may serialise or change, and reads it without `await`.
A profile of the Python benchmark, at 191 ms of CPU for a turn, had nothing to fix in one place. Its largest entry was `memmove` at 8%, and the core's largest was 1.6%. The cost is that of moving and parsing 11 MB.

| Option | Verdict |
|---|---|
| A default bound | Not built. Such handlers would silently lose context. |
| Load the list when it is first read | Not built. The read would block the event loop that has to do the loading, and JavaScript can't block at all. Nearly every real handler reads it. |
| A cache in each server | Not built. Any server gets any turn, each hit still needs a deep copy, and deleted conversations would stay in servers' memory. |

So the default stays. The new interfaces set a bound: `runnel turns serve` has 100, and the adapters' guide 50.

## Effects in the simulator

No seed made an append with `effects`. The seeds from 47,000,000 on now do, so the others keep their courses. The model got its own rules for them.

The first 700 ended 562 pauses, and made 2,032 suspensions, 3,528 commits and 1,724 trims. They found no bug in the broker. The simulator was wrong twice:

- Ten of 100 seeds failed because the audit of deliveries did not know that a `wake` ends a holder's suspension. It still requires an operator's to last.
- 22 of 700 failed because the model gave a waking append headroom in every topic. [Only one whose `history` is never](../docs/reference/limits.md#limits-of-a-topic) has any.

No seed has a topic that holds turns, so the record of a skip, and a borrower's freedom from limits there, are tested only against real processes.
