# An append can require the last position

**The problem.** A POST with a wrong `If-Match` was answered with 204 and stored. The native clients had no compare-and-append either.
`order` comes closest, but it accepts a write after a `send` that the writer has not seen, and a writer from an earlier life of the channel.

**The choice.** `Append.expected_last` is judged when the entry is applied, like the other conditions, so the log's order settles every race
and a retry gets its first verdict. It adds nothing to an append that does not use it: a spare bit of the producer's flag says whether it is there.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Where to check | In the replicated state machine | An `inspect` before the append, in the HTTP server, would let two writers both pass. |
| Its place among the conditions | After the producer's | Checked first, it would tell a producer that repeats an accepted append that it was refused. |
| How to require that there is no channel | The position `0-0` | A mode of its own would be a second way to say the same thing. |
| What `If-Match` holds | A position, or a read's ETag | With positions alone, a standard HTTP client that echoes the ETag would always get 412. |
| `If-Match` on `DELETE`, and the other unused preconditions | 400 | A conditional delete needs a new log command, and nobody has asked for one. Ignoring the header deletes data that the caller meant to keep. |
| `If-Modified-Since` and `If-Unmodified-Since` | 400 | RFC 9110 lets a server without modification dates ignore them, but the caller would then believe that it was protected. |

These options were reasoned about, and not measured. The Durable Streams conformance suite passes unchanged.

**What else was found.** `Stream-Seq` and a producer's headers were ignored on `PUT`, `DELETE` and calls, and `If-None-Match: *` on every write.

**What it leaves out.** The simulator's model knows the condition, but its random workload does not draw it, since that would change what
every recorded seed does. A test with real processes races eight writers through the death of their leader instead.

No version was raised, because none has been released. A node built before this change ignores `expected_last`, and can't read a log
entry that has it. After a release, such a field would need the steps in [versions.md](../docs/internals/versions.md#changing-a-format).
