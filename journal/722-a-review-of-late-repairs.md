# A review of late repairs

The fixes in 630 to 644, 660 to 665, 670 to 672, 680 to 683 and 690 were read for lost data, divergence, wrong answers, panics and hangs. None was found in them.
The runs below found three bugs in other code: [720](720-a-paused-lease-missed-an-abandonment.md), [721](721-a-log-that-the-leader-has-reclaimed.md) and [723](723-witnesses-replaced-too-soon.md).

| What was run | Result |
|---|---|
| Over 700 deaths beside a full disk, with random room, backlogs and bursts. Most had a pause, a power cut or a brief return, and a third then tried to wipe the survivor's disk. | Nothing was lost. Three runs stopped a shard (721). |
| 400 runs of pauses of 440 to 940 ms, with one to five nodes and links of up to 400 ms. | The next send took 4.9 s at most. |
| Over 600 fresh seeds, from 2720000, 7720000, 9720000 and 20720000. | 9720052 failed (720). So did 20720136 (723). |

A follower that `could_become_log_only` holds back did not wait for ever. Either the other two voters commit, or the leader calls the shard stopped and the follower becomes log-only.
The filler, the shares and the stalled reads were only read, and no real process was run.
