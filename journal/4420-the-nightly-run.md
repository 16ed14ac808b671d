# The nightly run, and what its first half found

**The problem.** `scripts/test` runs a sixth of the cases, no fuzzer and no mutant. `suite --all` existed, but could not pass anywhere: cases need two earlier builds, Kubernetes' servers, nginx, gevent and a newer Python, and nothing provided them.

**The choice.** `scripts/nightly` is a second table of steps for the runner of `scripts/test`, which already has preparations, logs and a report. One conda environment has the rare programs, and an earlier build is made only if a chosen case names it.

- **The disk.** A limit on what the run itself uses would need a walk of its folders, and says nothing of what is left. So it stops below a floor of free space, and mutants get as many copies as fit above that. The 6 GiB for a copy is twice what their page says, and was not measured over all mutants.
- **An open case that passes** fails the nightly run, unless `by-chance.txt` lists it. `scripts/test` only names it, since a lucky pass must not refuse an unrelated change.

**What ran.** The program was the release build of `91586223`, on a shared machine at loads of 30 to 270. 302 of 736 cases ran:

- 285 of the 582 that `scripts/test` leaves out and that need no earlier build, in the order of their names up to `drift-during-a-leap`. That took 50 minutes with three jobs.
- The 12 that need an earlier build, and three of `scripts/test`'s.
- Both fuzzers, for 90 s each. Their 276,115 and 563,890 requests brought no panic and no leak.

Four mutants of 891 were planted and killed. The part `promises` was only started, and the workflow was only linted, with actionlint.

Eight cases failed. None showed a bug of the product, and none failed for the load.

| Cases | Why | Now |
|---|---|---|
| Three of erasures by `a6452b6b` | The restore is refused until the erased names are given. | They give the names, restore, and still require that the channel is gone. |
| `a-forgotten-producer-s-repeat-is-stored-again` | The repeat is refused with `STALE_EPOCH`. | It allows that one refusal, and still counts the copies. |
| `a-split-in-an-overload-stops-a-client-s-sends` | Its messages of 256 KiB no longer overload a node, as 4138 would explain. | With 32 KiB each round has thousands of retries. |
| `a-waiting-step-hides-a-stop` | After a step that overdraws the quota, the next tool began only 23 s later, when that was paid off. Which change did that was not traced. | The tool begins first, and the case requires that a record is held up at the stop. |
| `a-quota-starves-a-pipelining-producer` | The run had not installed its packages. | It does. |
| `a-rotation-locks-the-node-out-of-its-keys` | It needs two real users, so `run` can't start it. By hand it passed. | Deleted. The process test of 2704 covers its bug. |

The mended cases pass, but were not run against their old bugs. Six stale cases in 302 suggest that the first whole run will find about six more.
