# A follow can wait for its channel to be created

## The problem

A reader that came before the writer was refused. `runnel tail` asked again every 200 ms, and a watcher of a conversation created an empty channel so that it had
something to follow. That watcher needed the right to send, and every name that anyone looked at stayed for 30 days.

## The options

They were argued and not measured.

| Option | Why not, or why |
|---|---|
| Every follow waits for an absent channel | The Durable Streams protocol requires a 404, and a reader could not tell a mistyped name from a slow writer. |
| A flag makes a follow wait for the first message | An HTTP reader and a watcher also want to know of a channel that is created empty. |
| A flag makes a follow wait for a message, but a creation also ends the wait | The follow would have to remember that it had found no channel, and a failover forgets that. |
| **A flag makes the follow wait for the channel, and for nothing else** | The answer depends only on the call and the record, so a retry at a new leader is the same call. A reader of a channel that exists pays one more call. |

The flag has no effect once the follow names a life. So a loop can always set it, and is still told when the life that it was reading is deleted.

A waiting follow pins a slot in the leader's table and counts against its connection's limit, like any other. It stores nothing. Those that wait for a creation
are parked apart from a life's readers. Otherwise every attach to the absent name would make the leader look at all of them again.

## Over HTTP

All of a node's readers of an absent channel share one follow, as its readers of a life do. When that is answered, each reads for itself once.
An event stream's head says whether its data is base64, and that depends on a content type that does not exist yet. Holding the head back would leave an
`EventSource` and any proxy without a sign of life. So the head assumes text, and a stream of bytes costs one reconnect.
