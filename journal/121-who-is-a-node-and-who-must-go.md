# Who is a node, and who must go

**The problem.** An authority often signs more than one cluster's nodes, and a node is trusted in all things.

| What makes a node | Why not, or why |
|---|---|
| Any certificate of the authority | Then so does a web server's. |
| One for client use too | Many web servers' are, and every client's is. |
| One for a member's host | A joiner is no member yet, and a web server on the same host would pass. |
| A private extension | It needs a parser of our own, and many authorities can't issue it. |
| **One for an agreed name** | The library checks it as it does any name, at both ends. No public authority signs `.invalid`, and a flag changes it. |

Any node can thus pass for any other. That gives nothing away, since each is believed in Raft anyway.

Open links are not judged again when the authority changes. To close them would break every link at about one time, with an election in every
shard, at each orderly rotation. The price is a rolling restart after a leak.

## When too many have yet to say who they are

To refuse the newest lets anyone lock all others out with 4,096 silent sockets. To drop the oldest lets a fast flood push out a caller that is far
away. So the oldest of the host that has the most goes. Many hosts together can still keep others waiting.

Half-sent frames are shed oldest first, and not largest first, which would punish the client that is sending a large message quickly.

## What failed

The log names each kind of refusal once a minute, and knew a kind by its text. That of an expired certificate tells the time, so the audit found
it logged every second. Digits are now left out of the comparison.
