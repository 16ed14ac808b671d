# 3710. Producers that format 7 forgot

**Problem.** [3542](3542-forgotten-producers.md) fences the producers that format 8 forgets. Format 7 left no trace of those that it forgot, so such a producer's first append was stored again.

**What the old data does say.** A table never shrinks within a life, and forgets only when it is full. So one with a free place has forgotten nobody, and a full one may have forgotten anyone, in any epoch up to 2^53 - 1.

| Option for an unknown producer in a full old table | Verdict |
|---|---|
| Refuse it up to the table's highest epoch | A guess. The forgotten one may have had the highest. |
| Refuse it for some time after the upgrade | A guess at how late a repeat comes. |
| Refuse it for the rest of the life | Right, but the stream can never have a new writer. |
| Admit it above a fixed epoch | Every epoch was allowed, and so was that one. |
| **Admit it only just above an epoch that is a hash of the old table** | No producer can have known that epoch when it was forgotten. The refusal names it, as for any forgotten producer. |

Format 8 now adds the empty filter when it fills the last place, so that a full table without one is known to be old. The first append of format 8 stores the hash's epoch, since the table then changes.
Entries of format 7 replay as they did.

**What it rests on.** 2^20 epochs are open, at one of 2^39 places among the highest 2^40. No counter, clock or fencing token gets there. A producer that drew its epoch at random is among them once in 2^33.
A producer that takes the named epoch and sends its old append again stores it again, as with any new epoch.

**Costs.** In such a stream every new producer is refused once, and then has an epoch near 2^53. A stream of exactly 1,024 producers pays that although it has forgotten nobody.
A producer whose epoch is given, as `loan`'s is, can't join such a stream. Turns use two producers in a life, so only a conversation to which over a thousand others have appended directly is affected.
