# Batches and streaming bodies over HTTP

## The problem

A POST for each token took 94 to 126 µs of the nodes, against 20 to 31 µs for the native client. Profiles were flat: 30% of all samples were the HTTP threads' kernel time, and no function of ours reached 1%.
Only fewer requests could give a factor.

## The design

**A line is a POST.** `terms.rs` builds an append from a `Head`, which a request and a line both are, and `receipt.rs` turns the outcome into a status for both. One test sends the same 24 writes singly and as a batch,
and compares statuses, codes, words and positions.

**Order.** The options for one stream's lines:

| Option | Why not, or why |
|---|---|
| Await each line | 1,000 lines for one stream would take 1,000 rounds of the log. |
| Merge them into one append | A limit or a condition would then refuse good lines with a bad one, and producers' seqs would depend on the cut. |
| The client's pipelines (`previous`) | A refusal would fail later lines, and other users' appends to that channel through the same node. |
| **Make the calls at once, and allow no second try that could overtake** | Chosen. A session's calls are applied in order. Only a producer's appends are ever tried again, and its seqs keep those in order. So a change of producer is the only place where a line waits. |

That rule is why a batch stores no `traceparent`: a single append drops its context and tries again if a limit refuses it.

**The answer** is 200 only if every line is stored, and otherwise 207. A 4xx would say that nothing was stored, and a 5xx invites a proxy to repeat it. It is one JSON object and not lines, so that half an answer does not parse.

**Memory.** Batches have rooms of their own, so that they cannot keep single appends out. My first version copied each message out of the body, because hyper drops a handler whose caller hangs up,
and a call to a dead shard would have kept 8 MiB that nobody counted. That still left the calls themselves uncounted. A batch now has a task of its own, which keeps its room until its last call has ended, and copies nothing.

**A streaming body** must store a prefix. With a producer each line is an append with its own seq, through the same code as a batch. Without one, a single append is under way and takes all that has arrived meanwhile, and
a refusal of several lines halves the number. I rejected a producer that the node makes up, since it would use one of the stream's 1,024 places. Bytes with a producer are refused, since the network decides where they are cut.

**Compression** is one call of flate2 on the whole answer. `tower-http`'s layer would keep the plain body and an encoder for each slow reader, where the listener's bound on unwritten bytes does not see them.
Live reads are left alone, since many readers share one answer. A compressed size tells an eavesdropper something of the content. Attacks that build on that need requests with the victim's credentials, which no cookie supplies here.

## What the variants of an input showed

Of 48 forms of a file of JSON lines, none was misread as a batch or as a streaming body. Values keep their bytes. CR alone, comments, fences and NaN are refused with their cause or their line.
