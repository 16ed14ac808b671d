# A hold in an offset

## The problem

Promise 5 says that an old holder's reconnect can't take the channel back. Our libraries keep it by presenting their token again. A Durable
Streams client and an `EventSource` know of no token. They repeat their first URL, and all that they change is the offset or `Last-Event-ID`.
If `?group=` attached each time, two tabs would displace each other for ever, and every long-poll would be a write and a new hold.

## The options

None was measured. They differ in what they can promise.

| | Against it |
|---|---|
| The hold is the connection | A long-poll has none between requests, a commit comes on another and perhaps to another node, and a node's death ends it. |
| A cookie | No route takes one, which is what lets any origin in. Two tabs would share it. |
| Redirect the first GET to a URL that has the hold | The protocol's clients don't follow redirects reliably, and build each request from the URL that they were given. |
| Attach only by POST | Exact, but `curl` and `new EventSource(url)` then need two steps. |
| **The offset names the hold, and only a GET without one attaches** | The first GET is not safe to repeat. |

The last two are both there. A caller who can't have the first GET repeated POSTs `?call=attach`.

## Keeping the first GET short

Until a client has had an offset, its retry is a new attach. So that time is made as short as can be:

- An attaching long-poll does not wait. It would otherwise be open for 15 s, which is when proxies give up and try again.
- SSE begins with an event that has an id, also when there is nothing to read.
- If the attach succeeds and the read after it fails, the answer is an empty 200 with the offset. A 503 would claim that nobody had been
  displaced, and the published client repeats it.

To recognise a repeated GET would take a key from the client, and a stock client has none to give.

## Smaller choices

- **A paused group is up to date.** The published client asks again at once until it is told so. It is not told that the stream is closed, or it would stop.
- **Calls are `?call=`, and not paths.** A channel's name may contain slashes, so `chat/commit` is a channel. A call with a body is refused, since its
  sender would take the 204 for an append.
- **An empty `offset` or `group` is refused.** Taken as absent, it would turn a holder's `suspend` into an operator's, for every group.
- **Messages one by one are a JSON stream** of their descriptions, so the same writers and clients serve. The same array can be posted. HTTP headers
  were the other way to post a message's headers, but they lose case and bytes, and are the same for a whole batch.
- **The OpenAPI description is written by hand.** Generators go by one handler for each route, and one handler serves these. Tests compare it with the
  routes, parameters and headers in the source, and real answers with its schemas.

## What it costs

A holder's offsets do not always rise, as the protocol's do: a new round goes back to the committed position. A read with `format=messages`
has a follow of its own, where plain readers of one channel share one. And the node can't hold back what it has sent, as our libraries
do at a suspension. The round in the offset tells such a message apart.
