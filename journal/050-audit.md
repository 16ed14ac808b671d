# An audit from outside

## The problem

The broker, its client and its checkers grew up together, and could share a misunderstanding. And no test on one machine
cuts the power: a killed process keeps its page cache.

So someone who had read none of that code listed [what is promised](../tests/audit/README.md), and wrote a second client, recorder
and judge in Python from the documents and the `.proto` files. **No run showed a broken promise.**

## On one machine

`audit/run --nodes N --seed S`, on a 32-core machine that was busy with other work. Each run has 21 faults. The last two took
110 s each, and 1.5 and 1.7 cores.

| Commit | Nodes | Seed | Sends | Retried | Unknown | Deliveries | Result |
|---|---|---|---|---|---|---|---|
| fc7ce98 | 3 | 1 | 144,537 | 9,844 | 2,080 | 277,487 | failed: the audit's first mistake, below |
| 2e44cdb | 3 | 1 | 139,255 | 11,441 | 1,997 | 264,174 | passed |
| 2e44cdb | 3 | 2 | 146,002 | 6,838 | 2,087 | 279,835 | passed |
| 2e44cdb | 3 | 3 | 145,163 | 13,350 | 2,604 | 276,307 | every promise held; failed by the third mistake |
| 2e44cdb | 5 | 1 | 153,675 | 8,701 | 1,312 | 295,862 | passed |
| 2e44cdb | 5 | 2 | 149,488 | 8,022 | 1,566 | 285,936 | passed |
| 2e44cdb | 5 | 3 | 151,416 | 7,562 | 1,617 | 287,139 | passed |
| c395e93 | 3 | 4 | 137,466 | 8,433 | 2,557 | 261,951 | passed |
| c395e93 | 5 | 4 | 134,054 | 6,441 | 1,723 | 253,794 | passed |

A tenth of the sends to the busy channels have a deadline of 300 ms, so that some end as unknown. After any fault the cluster
was whole again within 2.3 s of the healing.

## With the power cut

At 2e44cdb, on virtual machines of 2 cores each, with a generator of 4. A cut ends the process without closing its
connections, and drops what was not synced. Each lasted 3 s. The load was `scenarios/chaos.toml` with only its faults of
agents, about 10,600 messages a second, and the audit's recorder ran beside it. These machines' network and speed vary,
so the times are rough.

| | Five nodes, 180 s | Three nodes, 150 s |
|---|---|---|
| Cuts of one node | 5 | 3 |
| Cuts of all at once | 5 | 6, the last two with disks held to 400 operations a second |
| Acknowledged sends of `bench` | 2,060,990 | 1,744,458 |
| `runnel check` | passed, 7,130,079 events | passed, 6,076,614 events |
| The audit's judge | every promise held, 849,112 events | every promise held, 701,508 events |
| Longest wait around a cut of one | 1.0 s | 1.0 s |
| Around a cut of all, its 3 s included | 3.8 to 4.2 s | 4.2 to 4.8 s, and 10.2 s on the slow disks |

In each run one cut of all came within 3 s of the restart from the one before. Every node came back unaided, none distrusted
its disk, and none logged a warning. A sixth cut of the five came after the recorder had finished, and is not counted.

These cuts never leave a 4 KiB block half written, so they say little about torn writes. `runnel check` called promises 7, 9
and 10 not exercised; `bench` records no fault that it did not cause.

## One suspicion

While `bench` read the healthy five nodes back, some messages were slow. Of three that were traced, each arrived 3.2 to 4.1 s
after its suspension had ended or its `resume` was answered. Meanwhile `resume` and `inspect` took 5 to 45 ms, and `read` 0.9
to 2.2 s. One timed message waited 6.6 s at about that time. A guess, not verified, is that a backlog waits for the disk
behind every `read` that came before it. No promise sets a time for this, but a flood of replays should not hold up a
conversation.

Pages now have a queue of their own and at most 4 of a connection's 16 reads, and lookups have their own threads (`0fe4cbb`).
That case has not been traced again.

## Repeated after the last fixes

At fe29e0a, on virtual machines, by the broker's author with the auditor's command unchanged:

| | Result |
|---|---|
| `audit/run`, 3 nodes with seed 21 and 5 nodes with seed 22 | every promise held; 22 of 22 plants caught in each |
| `chaos` with `--history`, seeds 1 and 3 | no violation |
| Three machines at 10,600 messages a second: one slow disk, two cuts of one node's power, three of all | 1,321,450 acknowledged sends; `runnel check` passed, 4,656,639 events |
| The simulator, seeds 0 to 99,999 | all pass |

Further seeds then led to [three more changes](041-bugs-found-by-simulation.md). At 4cf40d4 the two audits and the two runs of `chaos` were
repeated and passed, and of seeds 0 to 299,999 all pass but 103950. The power cuts were not repeated there.

The power cuts mattered again because the log had since changed from files that are written ahead to files that grow.

## Can the audit fail?

Every run plants 22 violations in its own record, and must catch each. For a real one, all three nodes were once rolled back
together by 5 s, which the promises exclude. The audit failed, with violations of promises 1 to 8, of which 27,641 were of
durability.

## The audit's own mistakes

1. It required `inspect` to name the holder while that holder's connection was down, where the documents say that
   delivery ends. The record shows the `reattach` 60 ms after the `inspect`. The rule is unchanged; the recorder now waits for the
   holder to be connected before it asks.
2. The plant for an overrun window found no channel to suit it in the longer record of five machines.
3. The plant for a fallen position once chose a reborn channel, where the changed position had not fallen.

The last two changed only the plants. Both records were judged again, not run again, and then passed with 22 of 22.

## What it does not show

The audit's page lists [what it does not check](../tests/audit/README.md#what-is-promised-and-not-checked). Its faults come one after
another, at about 1,400 sends a second. Its test of promise 9 finds a blocked channel, and not a slightly slower one.
