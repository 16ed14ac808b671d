# Packing yields to messages

On forty machines, runs with packing failed far more sends than those without (4021). It took about 0.12 cores of each node, and the nodes that set the tail had none to spare.

| Rule | Why so |
|---|---|
| A node whose input waits for 4 ms on average packs nothing for 15 s | That mean is already kept, rises whatever the cause, and is half of what begins a handover. A worker's busy share says less, since batches grow with the load. |
| Its peers stop packing for it | They have its wait from its heartbeats, so links need no new message. |
| Its clients are granted 0 slots | Both ends keep their slots, so frames that are on their way stay valid, and nothing needs an acknowledgment. |
| A link that saves under a fifth rests for 15 s | With random bodies links saved 32 B of 283, for about half of packing's CPU. Clients' connections save a third, and go on. By the figures of 4130 that makes about 440 B between zones. |

A cluster that is always at its limit therefore saves no bytes. `--always-pack` turns these rules off for tests. They lie with the sockets, so the simulator does not have them, and they have not run on many machines.

On three nodes at a machine's load of 120 to 155, 50,000 events a second sent 601 B between zones for 10.1 µs, and 107 B for 13.3 µs with `--always-pack`. So the nodes had stopped packing. With access tokens and that flag it was 115 B.
At a load of 57 and 10,000 a second they packed by default, to 230 B. Each is one run without LTO, and none failed a send.
