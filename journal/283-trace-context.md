# A request's trace context becomes a header of its messages, unless it does not fit

## The problem

A trace ended at the broker. A POST could give its messages headers only with `format=messages`, and tracing libraries do not write bodies: they add
`traceparent` to the request. Issue 19 asks that it reaches the handler.

## The options

They were argued and not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which messages of an array get it | Each of them | Only the first. That is smaller, but a handler takes one message at a time, and may resume in the middle. |
| If the messages no longer fit their limit | They are stored without it. | A 413. A request that worked would begin to fail on the day that someone turned tracing on in a proxy. |
| How the node knows that they do not fit | It makes the append again after `MESSAGE_TOO_LARGE`. | It looks up the topic's limit. That would repeat the leader's three checks, and use a description that may be out of date. |
| A malformed `traceparent` | It is dropped with its `tracestate`, as the standard says. | It is passed on, and every handler has to distrust it. |

The second append is safe because a refusal has no effect, and the first is refused before it reaches the log. The node checks the limit of 1 MiB itself
before it copies anything, since 10,000 messages with a full context would take 6 MB.
