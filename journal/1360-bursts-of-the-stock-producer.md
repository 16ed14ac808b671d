# 1360. Bursts of the stock producer, and its readers' single response

## The problem

With its default options, the protocol's `IdempotentProducer` stored none of 1,500 messages of 1,000 bytes, and none of 12,000 of 10 bytes, while `flush()`
resolved (`stock-producer-loses-a-burst`). It ends a batch with the message that takes it past 1 MiB, so a batch has up to 2 MiB and up to a million
elements. An append could have 1 MiB and 10,000 messages. The refusal left a gap, and every later batch got 409.

## Options

| Option | Result |
|---|---|
| Document a safe `maxBatchBytes` | The default still loses data. |
| Raise the limits of one append | Not built. Each message is stored with its channel's name, so a full batch of 105,000 messages of 10 bytes takes about 7 MB with a name of 40 bytes. A log entry holds 3 MiB, and arrays of 10,000 already make long turns ([1202](1202-a-flood-of-arrays-moves-leaders.md)). It would have passed the case, and failed at some 40,000 messages. |
| Split in the HTTP server, with a second producer for the parts | Not built. If the real producer goes with the first part, the next batch can get in before the last one. If it goes with the last, the first parts are neither fenced nor checked for a gap. |
| Split, and let the shard count parts within a seq | Chosen. A seq is below 2^53, so the part and a flag fit in its stored word, and old bytes mean what they did. |

Splitting alone was the first plan. But bytes have no boundaries at which another writer's message may safely come between two parts. So one append now has
2 MiB, which holds every batch of text or bytes as two messages, and only JSON arrays are split. The price is that `--max-frame-bytes` starts at 3 MiB.

An array in parts is not atomic, so a failure after the first part answers 504. Two kinds of request are still refused with 413. A repeat of one with
`Stream-Seq` or `If-Match` would fail its own condition and pass for stored. And `DurableStream.append` repeats a 504 for ever without a producer, so in a topic
with a limit on unread messages it would store the first part again and again.

The pace for arrays answered 429, which the producer does not repeat either. A producer's request now waits for the pace.

## Reads

`live: false` takes one response, which ended after 1,000 messages. A read now gathers pages up to 1 MiB. The first version kept all messages until the end, which
for a mebibyte of digits is over ten times the answer, so it now keeps only the body. Streaming the whole stream would match the reference server at any size. It was not
built, because the manual promises a bounded answer, and the clients' default mode follows offsets.
