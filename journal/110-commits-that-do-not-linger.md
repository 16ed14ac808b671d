# The Python client sends commits at once, and reads into one buffer

## The problem

The Rust client lets a commit wait up to 5 ms for other traffic to ride with, which saves packets. Its callers needn't await a
commit before they take the next message. In Python nearly everyone writes `await hold.commit(message)`, so the wait is paid for
each message, and channels that stream tokens have 150 a second.

## Options

Linger as in Rust (commit `e5d21ec`), or send at the end of the loop's turn. Alternately, with `clients/python/benchmark --seconds 15`
and a `dev` build of the broker, on a Xeon that was busy with other work:

| | One conversation, each commit awaited | 4,000 at 200 a second, share of a core | Most messages a second |
|---|---|---|---|
| Linger | 153, 153, 134 a second | 13.6, 10.2, 13.0% | 13,040, 13,249, 9,490 |
| At once | 1,114, 882, 757 a second | 10.7, 13.2, 14.1% | 13,425, 12,694, 11,634 |

We expected lingering to save CPU, and could see no difference. At 200 messages a second over three connections there is seldom
anything to ride with, and the timer is one more wake-up. When the client is busy, a turn of the loop gathers calls anyway. What the
extra packets cost the broker was not measured.

## The choice

At once. With lingering, the five lines of the README could not keep up with one stream of tokens.

## Where the rest went

14.1% left little slack under the target of 15%. A message costs 75 µs when the process is busy and about 600 µs at this rate, so the cost
is in waking up and not in the client's logic. `strace -c` showed an `mmap`, an `mremap` and a `munmap` for each read: asyncio
asks for 256 KiB, and shrinks that to what came. With a `BufferedProtocol` and one buffer for each connection, run alternately:

| Share of a core | | | |
|---|---|---|---|
| A buffer for each read (`ac41639`) | 11.4% | 11.6% | 11.4% |
| One buffer (`bdc5242`) | 9.4% | 9.5% | 9.4% |
