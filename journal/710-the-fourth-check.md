# The fourth check of the promises

**The problem.** Many fixes followed [615](615-the-third-check.md), and that check had left out several runs. The newer column of [the list](../tests/audit/PROMISES.md) still described b757f89.

**The choice.** The whole of `audit/promises` ran once at 00c4571, with `SEED=710000 JOBS=8` and the dev profile. It took 15 minutes on 32 shared cores, at a load of 20 to 110.
Of its 33 runs, 30 held. None lost, repeated or reordered a message, and no node exited without a cause.

| Kind | Held | Failed |
|---|---|---|
| The audit | `members` 710001, `outages` 710002, `crowded` 710004, `failovers` 710005, `secured` 710006, `http` 710007, `faults` 710008, `agents` 710009, `overload` 710010, `salvage` 710011, `full` 710012 | `relays` 710003 |
| `aimed-faults` | `away` 710000, `slow` 710013, `clocks` 710014, `full` 710015, `balancer` 710016, `disks` 710018, `calls` 710019, `repair` 710027, `reboots` 710028, `readers` 710029, `log_only` 710030, `conditions` 710031 | `topics` 710017 |
| `overlapping-faults` | 710020 to 710022, on 3, 5 and 6 nodes; `CREEP=-8` 710024 | `CREEP=8` 710023 |
| Others | `one-bad-node` 710025 and 710026, on 3 and 5 nodes; `bench-notices-violations` | |

Beside them, 36 cases of fixed bugs ran once each, and all passed. One was `slow-disk-and-a-death-under-load`. `compat/test` passed too.

## The three failures

**`relays`: one status gave no report (C33, open).** Two of five nodes were down, and `runnel cluster status` had only a balancer's address. One call failed after 7.8 s, and those before and after it answered.
Every other rule of the act held. The machine was starved: sends through the balancer took up to 1 s just then. But [450](450-the-promises-checked-again.md) saw the same, so it counts as a bug.

The audit does not keep the command's error, so the cause is not proved. There are two candidates. Status gives each question 3 s, although one through a relay takes two connections in turn.
And `survey_members` replaces a member's good report with the failure of a repeated question, so one slow round ends as "no node answers". No fix has been tried, there is no test, and the run was not repeated.

**`topics` and `CREEP=8`: the check was wrong.** Both reported a channel that was not drained in time (B5). The first also reported a hold that was still waiting (B9), and the second two messages
that had not reached a group (B4). The closing read returned those two. The recorder's own slow holders were the cause, and both seeds held once that was mended ([711](711-a-slow-holder-passed-for-a-stuck-cluster.md)).

## The verdicts

| Verdict | Rows | Which |
|---|---|---|
| Held | 91 | |
| Broken | 33 | B4, B8, B9, B14, C24, C25, C28, C31, C33, C37, C38, C39, D10, D12, D14, D15, D16, D17, D19, D21, D23, D25, D31, D39, D42, D45, D46, D56, D57, D58, D60, D62, D63 |
| Not checked | 4 | B17, B18, B19, C35 |

Seven of the fifteen exceptions in the documents break the contract: G1 to G4, and G6 to G8.

No run showed any of the broken rows but C33. The others come from the README's known issues and from this journal, which the list cites. More rows are broken than at b757f89, because late clocks and
slow links are now counted against every row that they touch. B4 was broken by a bug that has since been fixed ([725](725-a-commit-after-a-release.md)).

## Not covered

B16 rests on three runs each of `tidewell` and `dense-tls`, at 5da7773 on another machine, with `measure=45s`. They exited with 0 and no violation. `tidewell-failover` was not run, nor were the scenarios of B17 to B19.
The cases of open bugs were not run again, nor were most cases of fixed ones. Changes to the system after 00c4571 have not been through this check.
