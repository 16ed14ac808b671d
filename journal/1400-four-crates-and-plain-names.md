# Four crates, plain names, and a type for moments

**The problem.** `core` had 38,000 lines, and only its documents said which part might use which. `store` linked all of it, Raft included, to get a record's encoding.
A search for "heartbeat" or "controller" found no code, and `Instant` was an alias of `Duration`.

**The crates.** A script listed the imports between modules. Only five things pointed upwards: `Reckoning` and `LogEnd`, which made circles among the formats, `StartError`, `Relay` and the clock. With those moved, `model`, `cluster`, `shard` and `engine` fell apart
without a change of logic (`d405382c`).

| Option | Result |
|---|---|
| `cluster` beside or above `shard` | Not possible yet. The control group is a shard, and applying its entries calls `control`. |
| `cluster` below `shard` | Chosen. It has the rules for whole nodes. The code that acts on them, such as heartbeats and the controller, is in `engine`. |
| Keep `core` as a facade that re-exports the four | Fewer edits, but imports would no longer show the layer. |

The cost is that `pub(crate)` became `pub` wherever the next crate needs it, so the compiler no longer reports such an item when it falls out of use.

**The names** were changed by a second script (`95b968bf`), which treats code and prose differently: `asker` is `reply_to` in one and "caller" in the other. Each of the two commits is exactly its script's output.
Unfinished branches could therefore be carried across by running the script on each of their commits. `TopicCensus` stays, since it is public. So do `era`, `mark`, `space`, `summary` and `description`,
which the stored formats' documents use.

**Moments.** `Instant` is now 8 bytes of nanoseconds, with saturating sums. The compiler found three places that had mixed the two types, none with a wrong result: two `since` parameters and a cost that was built as an `Instant`.

**What is left.**

- `LogTime` is still an alias of `u64`. It is a field of many Protobuf messages, some public, which would each need a conversion.
- Files still import each other in circles inside six folders: `channel`, `state`, `leader`, `shard`, `worker` and `node`, and two files of `context` do. The pattern is the same in each. The main type has a field whose type is defined in a file
  that also has methods of the main type. Moving those methods to yet another file would only make the field's own fields public. The cure is that of the leader's parts: methods that take what they need and no more.
