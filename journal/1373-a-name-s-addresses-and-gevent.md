# 1373. A name's addresses, and gevent

## One silent address

With a lost machine at a name's first address, new Python and Rust clients failed after 10 s although two nodes served (`a-name-s-first-address-is-silent`). They tried the addresses in order, without a limit.

| Option, not measured | Verdict |
|---|---|
| A time limit for each address | A limit that is short enough to help breaks links with long round trips. |
| Racing them, with a head start of 250 ms | It cures a silent machine, and Node does much the same. But a frozen node's kernel still accepts, and would win every race. |
| Starting one address later each time | It needs state for each name, and a resolver that rotates its answers can cancel it out. |
| **Racing them in random order** | Chosen. TypeScript gets the random order too. |

With one frozen node of three, each attempt has one chance in three of meeting it, and a client that is not welcomed dials again after a second. The resolver's preference between IPv4 and IPv6 is lost,
which costs 250 ms for each address that is silent.

## gevent

Under gevent the blocking client's thread became a greenlet. asyncio keeps its running loop for each real thread, so every caller seemed to be on the client's loop, and was refused.
Telling greenlets apart would not be enough: a second client could not start its loop, and a busy greenlet would stop the heartbeats. So the loop gets a real thread from gevent's pool.
A pool's handlers go back to the application's hub as greenlets, since gevent's sockets belong to one thread. Eventlet is refused by name.

We feared that gevent's locks would miss a wake-up from another thread, which would show as calls of 500 ms. None did. These are three alternating runs of sends of 100 bytes, on three cores of a busy machine, with nodes in memory:

| Callers | Threads | gevent |
|---|---|---|
| One: p50 in ms | 0.3, 0.7, 2.7 | 0.6, 0.6, 3.4 |
| 500: sends a second | 7,243, 6,095, 6,607 | 9,159, 8,474, 8,836 |
| 500: the slowest in ms | 109, 103, 161 | 118, 109, 162 |

Flask under `gunicorn -k gevent` stored 1,000 of 1,000 sends, and stopped in 0.7 s.
