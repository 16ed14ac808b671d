# Test suites side by side

## The problem

`scripts/test` took about 40 minutes on 32 cores. It ran its suites one after another, and stopped at the first that failed.

We measured each suite's wall time and CPU time. The whole run computes for about 120 minutes, which 32 cores do in four: 37 for the build, 41 for the simulator, and
about 40 for all else. A cluster under test uses 0.2 to 0.4 cores on average. So the machine was nearly idle, and the floor is the build plus the longest single test.
That is 2 minutes on idle cores, and 4:50 for a sweep of power cuts that waits for checkpoints, which come every 10 s.

## The changes

All figures are from 32 cores that other builds and tests kept at a load of 55 to 235, and each was taken once. The old script was not timed again, so "before" is the
first parallel run unless it says otherwise. The load differed between the runs, which makes the smaller gains rough.

| Change | Before | After |
|---|---|---|
| Suites run side by side, with 16 clusters at once in the Rust tests (was 6) and 16 reproductions (was 8) | about 40 min in the old script | 8:00 after the build |
| Python tests run in several processes, by `pytest-xdist` | 3:59 with 4 | 2:56 with 8 |
| More TypeScript files run at once (was 2) | 4:34 with 4 | 2:00 with 8 |
| The power cuts are a suite of their own. In alphabetical order they began two minutes late. | 6:52 | 4:51, and 3:55 for the rest |
| One simulator test plays its 1,800 seeds on all cores. It had been the last to end. | 7:59 | 6:47, on the 6 cores that other work left it |
| Packages are installed during the build | 2:38 in sum | hidden |

From a clean checkout, with the system's packages and the download caches in place, everything passed in **9:58**, of which the build took 3:10.

## Keeping computation away from the tests that judge waits

The simulator, Clippy and the other checks that only compute run in Linux's idle scheduling class. With fewer than 8 cores they run alone instead, and on two cores so
does every suite, as before.

We first thought that `nice` would do. But Linux's autogroups share the CPU among sessions first, and a priority counts only within one. All suites in one session had,
together, the claim of one other build. In that run five conformance tests passed their limit of 5 s. Each suite that judges waits now has its own session, and they passed
at a higher load. That does not prove the cause, since the experiment below ran at the same time. The same rule is why a small machine cannot rely on the idle class:
the simulator's session would get half of two cores.

## What failed

- Two tests of `runnel bench` failed in the first run, with "has a majority, and does not serve". They pin their nodes to the first cores, where we were running busy
  loops for [another experiment](1301-two-cases-on-a-busy-machine.md) in those seconds. Starving one of them on purpose gave the same violation. Both are unchanged, and passed in the second run.
- `pytest-xdist` crashed on a test that logs a lone surrogate. A hook escapes those in the reports.
- Three scripts compiled `clients/typescript/dist`, and one deleted it first, while other suites read it. It is now built only when its sources have changed.

## What we did not do

- **`cargo nextest`.** It runs test binaries side by side, which three entries in the table of suites also do. It would have to be installed on every fresh machine, and with
  a process for each test the harness's limit on clusters would no longer apply.
- **A faster build for the simulator.** It already has `opt-level = 2`, and its profile is flat: allocation has 12%, and no function of ours has more than 1.2%. Its 41 minutes of
  CPU are 80 s on 32 cores, beside a test of 290 s. A second build would cost more than it could save.
- **Shorter sleeps.** What is left waits for the product's own timers. A shorter checkpoint interval, or a sweep split among clusters, would change a fault test.

## On a quiet machine

A fresh clone of `fdba3980` took 7:03 on 30 cores, of which the build took 2:29 and `power` the other 4:33. The same machine had needed 37 minutes at `4c8de10f`.
That run found one race that earlier ones had missed: two browser tests started the chat example at once, and both made its virtual environment. `examples/chat/run` now takes a lock.
