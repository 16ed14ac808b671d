# 5199. Speed at full size, and the fixes that were undone

## Open

The [known issues](../docs/known-issues.md) have 1 loss, 3 leaks, 12 wrong answers and 6 hangs. No crash is known.
On [forty machines](5190-forty-machines-before-and-after.md) the targets for the median, the worst windows and the wait at a zone's loss are missed. No send failed, and the waits are a third to two thirds shorter.

## What changed

| | |
|---|---|
| Speed | [Spaced writes](5101-writes-are-spaced-while-packets-queue.md), [no leaders beside steal](5102-a-node-with-steal-leads-nothing.md), [catching up](5000-catching-up-with-what-is-to-spare.md), [the timeout](5001-the-timeout-comes-back.md), and [three nodes' bad seconds](5030-the-bad-seconds-of-three-nodes.md). The earlier fixes had cost about 2% of the CPU. |
| Tests | The changes of [4890](4890-fixes-and-the-faults-of-fixes.md) had failed CI on a socket that a test left open. That and two other flaky tests are mended. [768 nightly cases](4903-the-nightly-cases-after-the-fixes.md) ran, before the changes of this entry. |
| Bugs | Usage in a short suspension, a copied skip, A2A's deadline, gevent's first hub, three faults of agents' contexts, erasure beside backups of folders, TypeScript's loop over refused sends, and fingerprints beside `38686322` |

## What was undone

Independent tests found 22 faults in or beside these changes. Four fixes were worse than their bugs, and are gone:

| Fix | What it broke |
|---|---|
| Refusing a message that a deletion has overtaken (5150) | A server that blocks often had plain sends refused. |
| Beginning a watch where it is called (5155) | Sends and stops waited for a failing bucket. |
| Calling a handler again to learn what its context shares, reading inside resources, and refusing agents by their ids (5135) | A tool ran twice, and edits were lost. |
| A flag for every `cluster erase` (4932) | The documented command stopped, also without any backup. A mark in the folders replaced it. |

Three faults of the speed work are mended. The fourth stays as its price: stalls of links that recur cause an election about once a minute.
The tests also found two older leaks of frozen servers, which share a row, and two older wrong answers.

## What has had no independent test

- Background threads in the idle class, which has three unsafe calls, and the memory that a peak keeps, which has no test at all.
- Refusals as a sign of pressure. An overload's sends can still wait for 7.6 s ([5033](5033-a-slow-disk-never-said-slow-down.md)).
- The marks of folders' backups, above all while a node of `38686322` leads the control group. TypeScript's tracking of tasks, which makes a small send 4 µs dearer, and each `await` in the process 0.3 µs.
- The three mends of the speed work. Their cases pass.
- The tests of contexts that changed with the undoing (5135), and the six nightly cases of 4903, have had no second reader.

One judge of the simulator changed, with a second reader ([5104](5104-a-bystander-was-stranded.md)). The test of a remote graph's date now compares with AG-UI's own client, which also gives text, and its row has left the known issues.

## Two attempts that wait

The salvage's hang has a fix that takes up to 10% more disk, and the quota's a fix that needs a new format. Both pass their cases, and are only in the history ([4933](4933-four-bugs-that-a-second-look-left-open.md)).
