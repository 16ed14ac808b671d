# Where TLS runs

**The problem.** The engine is one thread, and a node that misses beats for 800 ms loses its shards. A handshake is costly, and anyone can ask for one.

To see how costly, ten Python processes opened 3,000 connections to one node and waited for `Welcome`, three times over. These are CPU times from
`/proc`, on a machine that was busy with other work, so they are high.

| For each connection | Handshake threads | Engine |
|---|---|---|
| The libraries' defaults | 720 to 831 µs | 108 to 135 µs |
| Certificates on P-256 | 685 to 929 µs | 121 to 161 µs |
| And no P-384 in the key exchange (dev profile) | 480 to 516 µs | 110 to 119 µs |

An open connection added 12 to 13 KiB. The profile showed P-384, and I took it for the certificates' curve, which it also was. Changing that
gained nothing that showed here. Most was the key exchange, where rustls gave P-384 to OpenSSL 3.0, which lacks the post-quantum group.

| Option | Why not, or why |
|---|---|
| Handshakes on the engine, a few each turn | 3,000 are 1.5 s of its time, taken from messages however they are spread. Not built. |
| All of TLS on other threads | Each message would cross two more threads. Not built. |
| **Handshakes on threads of their own, records where the bytes already are** | The engine decrypts what it reads, and whichever thread writes encrypts. Without TLS the path has one more branch. |

The engine still pays for each `Hello`, so a turn takes at most 64 new connections and reads from at most 128 strangers.

## What it costs a message

`runnel bench scenarios/dense.toml --scale 0.25 --set warm_up=10s --set measure=30s` and the same for `dense-tls.toml`, alternately, at `509a5a6`.
The machine's 32 cores were shared, at a load of 15 to 50.

| µs of the nodes' CPU for a message | First | Second | Third |
|---|---|---|---|
| `dense` | 108 | 130 | 112 |
| `dense-tls` | 117 | 129 | 111 |

The difference is within the noise. So is that between plain runs before TLS came (109, 105, 96 at `093854a`) and after (107, 114, 89), the last of
which ran into a load of over 1,000.

I began with `ring` as the provider, for its short build. rustls has deprecated it for lacking post-quantum key exchange, so it is `aws-lc-rs`.
