# Live reads: who shares, who waits, and who is cut

**The problem.** A node is to hold 15,000 readers that it can't trust to read, on the port that its probes use. The listener had 512 places
on one thread and ended the oldest connection for each new one, which is the live reader that has been there longest.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Readers of one channel | One follow, asked for when a reader waits at its head, and a ring for the slower | A follow for each sends every message 15,000 times between nodes. A task that always follows fills its ring for a lone reader that has stopped. |
| A reader that is behind | It reads pages of its own, and joins again at the end | A queue for each is memory for each, and needs a rule for overflow. A position is all that a reader has, so a failover needs no rule either. |
| A reader that stops | It is asked for one piece at a time, and cut after 30 s without progress | A timer in the answer's body never fires, for the library does not poll a body that it can't write. |
| All that stop, together | Past 256 MiB the oldest piece's caller is cut | With a semaphore, those that have stopped hold it, and those that read wait. Catch-up answers count too: 15,000 of 1 MiB are the greater danger. |
| A full node | A newcomer ends the longest idle. Live reads can't be displaced, and can't take the last 512 places. | To refuse the newcomer refuses the probe. |
| Open files | The engine and HTTP each see what the other has | A fixed share of 16,000 of 20,000 would be taken from every node that only serves metrics. |
| Tokens | Checked before each write, and by one sweep a second | A timer for each reader is 15,000 wakings a second, or ends a read late. |

These were reasoned, not measured against each other. [Journal 156](156-what-a-reader-costs.md) has what was.

**What the protocol leaves open.**

- The id is on the `data` event too. Were it only on the `control` event, an `EventSource` that is cut between the two would get the data twice.
- An `EventSource` takes a 503 to mean never again, and the end of a closed stream to mean try again. So one that comes back gets a 503 as an
  event, and after a closure a 204.
- A long-poll from `now` waits 3 s and not 15. Until it is answered the reader has no offset, so a broken connection loses messages unseen.
  It also lets the conformance suite run with its own timeouts.

**A wrong guess.** The time for a piece first grew with its size, so as to spare slow links. The test over HTTP/2 then waited a minute in vain for a reader
that had stopped within 500 KB. Size says nothing of whether anyone reads; the clock now starts again with each byte that is taken.

**Not done.** Places are not shared out by subject or host, so one valid token can take all of a node's live reads.
