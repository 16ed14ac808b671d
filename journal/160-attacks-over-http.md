# Attacks over HTTP

## The problem

A token for one channel is meant for a browser, so its holder is anybody. Someone who had not written the HTTP interface read it as an attacker would,
and tried what looked weak against a real node. **No way was found to another channel's messages. But a token that may only read one channel could
fill a node's memory and stop all its HTTP reads or appends, and any page could displace a holder on a node without tokens.**

## What worked

One node, a debug build, a busy machine, one run each. Every row has a test that failed before its fix.

| Attack | Before | The fix | After |
|---|---|---|---|
| 2,000 reads of 1 MB over HTTP/2, with a window of one byte | 2,200 MiB, and no less after 45 s | Cut the connection if cutting the request frees nothing, and always when all that waits is too much. | 350 MiB |
| 600 long-polls, each with a body of 1 MB | 835 MiB | Drop at once the body of a method that has none. | 100 MiB |
| 9,000 calls on a channel that is not the token's, each with 8 KiB of a body and no end | Every append got 503. | Refuse a call at the first byte of a body, which so takes no room. | 204 |
| Reads of 1 MB, 10,000 at once or each reset after 20 ms | Another subject's read got 503 after 10 s. | A subject has 32 reads at a shard. Its others wait in the HTTP server. | 200, within 90 ms |
| 12,000 forged tokens at a time, and a node on one core | Two of seven small requests took 264 and 378 ms. | Signatures wait in a queue of their own. | All within 9 ms |
| A page with an image from `http://0.0.0.0:7480/v1/topics/default/chat?group=default`, in Chromium 156 | It attached. | Without `Origin` or `Sec-Fetch-Site`, a browser needs an allowed `Referer`. | It does not. |
| Refused requests whose bodies never end (found by reading) | Each was awaited for 5 s and counted against no limit. | It counts as under way until then. | |

**The first** had a bound and a test, and both assumed that to end a request's task frees its answer. The library takes the last piece as soon as the window has one byte,
and the task is then over. So the node counted the bytes as freed, and had them still. To hand the library small copies would have spared the connection, at the price of a copy for every reader.

**The fourth** comes of [one client for all callers](154-http-as-a-client.md): the node takes turns between connections, and all of HTTP is one. A bound for each subject
alone would let a shard without a leader stop that subject's reads of the others, and one for each channel would not hold a token for a prefix. A read that has been
sent can't be taken back, so its place is kept for a second after its caller has gone.

**The sixth:** browsers send `Sec-Fetch-Site` only to addresses that they trust, and the node took its absence to mean a program. To refuse 0.0.0.0 as a host would have left
every `--insecure` node on a private network open. The price is that there a stream can't be opened from the address bar.

A wrong guess: `/readyz` took 250 ms under forged tokens, which looked like starvation. It takes about that without them.

## What held, by reading

- A path is split before it is decoded and never tidied, an empty topic or group is refused, and the bytes that are checked against the token are the ones that are called.
- Every call names its action to get its channel. A shared tail is keyed by topic, name and life, and is joined only after that check.
- A remembered signature is keyed by the whole token. Expiry and key are looked at for each request, after a body, and before each event.
- Each line of a message is a `data:` line of its own, whatever ends it, and a message that is not one JSON value becomes one string.
- Stored content is sandboxed, and can't be loaded as code.

## What is left

There are no quotas. One token can take all places for live reads, and one that may send can fill the memory for bodies. A token for a prefix has 32 reads in every shard.
A flood of forged tokens still delays the first request of a good one. Floods of TLS handshakes share the server's threads, and were not tried.
