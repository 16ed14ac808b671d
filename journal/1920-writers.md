# 1920. Writers, and merged commits in every language

## The problem

To stream an answer correctly, a program had to await `room` before each send, keep every future, and look at them all. In Python and TypeScript
`room` is also a crossing into the core. Only Rust [merged commits](1481-merged-commits.md), because the other hosts did not say when one is awaited.

## The writer

A writer is a record in the machine, and its messages are ordinary pipelined sends whose endings go to it. Only the chosen options were built.

| Question | Choice | Why not the other |
|---|---|---|
| Where | In the machine | In the hosts it would be written four times, and keep a future for each token. |
| Sends or appends | One send for each message | An answer's tokens are 7 to 40 ms apart, so an append would have one message or add that much delay. |
| Which failure counts | The earliest message's, once all have ended | A later message can be refused on the spot while an earlier one is still to end as unknown. |
| After an unknown outcome | It sends no more | The next send would name no `previous`, and could be stored behind a hole. |
| Room | Write, and then wait | Waiting first loses the order of writes that are not awaited. |
| Who gives room | The writer's own answers. An idle writer always has room. | `room` polls, and its timeout would be a failure that says nothing about the message. |
| How a host hears of it | `Crowded`, at the end of a batch | Asking costs a crossing for each token. |

A host thus writes up to a batch too much, so the client's bounds must not refuse it. My first rule refused a writer that had been told to wait. But a host
is told between two writes, and can wait only after the second. The bounds now apply only to a write that is made while a wait is under way.

The fault test found one bug, in one of eight crowded runs. If the first failure was unknown and a later message was refused, that refusal was never reported, so it
blocked the channel. Seeing a writer's failure now counts for all of its refusals.

## Knowing that a commit is awaited

Python's future overrides `add_done_callback`, which tasks, `gather` and other threads all use. TypeScript's promise overrides `then`, which `await` calls on
a subclass. Its `catch` gives another such promise, so logging failures does not stop the merging. A takeover now refuses several waiting commits at once, so
Python does not log those: the hold has told of it.

## What it gains

`clients/costs` on 32 cores of an AMD EPYC, with the three languages side by side on ten cores each, and the same broker for both commits. These are three alternating
runs, with at most 0.11 s stolen in each. Figures are µs of the client's CPU, kernel and the benchmark's own loop included, as median (range). A token of 100 B is sent, delivered and committed,
in 1,000 answers. "After" is the commit "Encode a client's sends and decode their events by hand", which is **before the changes of the next section**.

| | Rust, `f9d16e46` | After | TypeScript, `f9d16e46` | After | Python, `f9d16e46` | After |
|---|---|---|---|---|---|---|
| Tokens a second | 100,000 | | 50,000 | | 25,000 | |
| Token by `send` | 5.6 (5.2-5.7) | 5.2 (5.2-5.5) | 23.5 (22.0-24.0) | 19.2 (18.2-19.4) | 33.9 (33.3-35.4) | 36.1 (35.1-38.8) |
| Token by a writer | | 5.5 (5.5-5.7) | | 15.7 (14.9-16.1) | | 34.1 (33.6-35.8) |
| One writer alone, 100 B | | 1.2 (1.0-1.3) | | 1.9 (1.8-2.0) | | 3.4 (3.3-4.3) |
| One writer alone, 500 kB | | 529 (470-545) | | 1,474 (934-1,707) | | 1,026 (1,003-1,100) |
| Replay, 100 B | 0.26 (0.25-0.29) | 0.24 (0.21-0.26) | 1.7 (1.6-1.9) | 1.9 (1.6-2.0) | 3.1 (2.9-3.7) | 2.2 (2.1-2.4) |
| Replay, 500 kB | 212 (178-226) | 184 (151-254) | 1,147 (921-1,255) | 1,165 (1,059-1,170) | 734 (721-801) | 657 (598-701) |
| Loan | 13.1 (12.9-13.7) | 14.0 (13.4-14.2) | 41 (39-47) | 45 (37-45) | 55 (54-56) | 61 (56-68) |

**The goals of 4, 10 and 20 µs were all missed.** Python's tokens by `send` and its loans got slightly worse. With a sleeping task for each answer as well, one Python process carried
1,000 answers at 25 chunks a second, both ends. That took 40.7 to 40.8 µs, which is all of its core, and the p99 was 60, 137 and 161 ms.

`runnel bench scenarios/tokens.toml --set generator=library --set 'steps=[0.5]'`, measured for 6 s, **did not reach 1M a second.** Its seconds delivered 771,000 to 939,000,
828,000 to 956,000, and 731,000 to 808,000. All ten cores of the generator were full, at 11 to 13 µs for a message with its checks.

## Smaller changes

| Change | By itself |
|---|---|
| No `memcmp` of an empty topic when a pipeline is made, and sends and their events coded by hand | Not timed apart. Together they are the change in Rust's `send`, which is within the noise. `memcmp` had 16% of one profile on the shared machine, under a backlog. |
| A page's messages reach a host as records | Python's small replays cost 29% less, and TypeScript's no less. |
| TypeScript hands out a message with one promise | Not timed apart from merging. Together they are the 18% of its `send`. The writer gains another 18%. |
| Holds share the ends of their intervals | Never timed alone. It is in the table, and "Give each hold its own interval of merging again" removed it. |
| A busy client's writers send together every 5 ms | Rust 5.4 and 5.9 before, 5.5 and 5.6 after. TypeScript 11.4 before, 10.6 after. |
| That, and a shorter way to a waiting reader in Python | 28.8 and 24.7 before, 25.4 and 21.1 after |

The last two rows are single alternating runs on the shared machine, with three nodes on one core and Rust at 50,000 a second. **They cannot be compared with the table above, and a quiet machine has not repeated them.**
Sending together costs a busy client's tokens 2.5 ms on average. Plain sends never wait so.

## Wrong guesses, and what is left

- I expected merging and writers to halve Python's cost, and they gained nothing. The same code cost 25 to 29 µs against slow nodes and 34 against fast ones. So I suspect
  wake-ups that each handle a few tokens, which is why writers now send together. That run was not profiled.
- A merged commit's future lives for 250 ms, and Python's garbage collector has about a tenth of the profile. Three quarters are the interpreter, and the core is a tenth.
  What is left to try is a commit that returns no future.
- In Rust, the allocator and copies have a fifth, and hash tables about a tenth. A token still allocates its call, its pipeline, its hold's activity and that one's buffer.
