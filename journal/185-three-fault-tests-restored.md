# Three fault tests that had been made easier

**The problem.** Three commits made fault tests easier. Each test is now as it was before, so no replacement had to be judged. The runs below were
made on a machine that was busy with other work, so they show correctness and say nothing about speed.

| Commit | What it changed | With the change undone |
|---|---|---|
| `7f327d0` | The simulator repeated an operator's call that a healed cluster had refused as `OVERLOADED`. | The call must succeed at once again. The broker is changed, as described below. |
| `239f69b` | `chaos` ran for 160 s in place of 120 s, and `chaos-short` for 70 s in place of 60 s. | `chaos` carried out all 39 planned faults with no violation, with `--seed 1 --scale 0.3 --history` and with `--seed 2 --scale 0.1`. The test that runs `chaos-short` passes. |
| `32da9f7` | `neighbours` froze five agents for 20 s in place of 30 s. | With `--seed 1 --scale 0.1` there was no violation, and the longest attach took 137 ms. It has not been run at full size. |

In `neighbours` one send ended as unknown, although every message was delivered within 144 ms. The freeze is as long as a call's deadline, so we take it
to be a send whose own agent was frozen before it took the answer. Promise 7 allows that outcome.

## An operator's calls under overload

The retry hid a real weakness. When a node's backlog was twice its limit, it refused every call that needs a log, in every shard that it led. If it led
the control group, an operator could not drain it or limit a topic just when that was needed, and could not even open a session.

No drawn seed showed this any more: without the retry and without a fix, seeds 1,000,000 to 1,003,599 all passed. Removing the retry alone would
therefore have looked sufficient, until a change of timing brought the failure back. So a script, `an_operator_is_served_while_messages_overload_…`,
hangs the disk of the control group's leader under a large send. Without the fix the operator's call is refused.

| Option | Consequence |
|---|---|
| Keep the retry, since `OVERLOADED` means "try again" | The operator is locked out for as long as the overload lasts. |
| Never refuse calls to the control group | Nothing would bound what those calls can queue. |
| **Refuse them only if the control group's own backlog is large too** | It reuses the limit that each shard already has for sends, a quarter of the node's. |

Only the last was built. The mutant `control-group-is-shed-with-messages` puts the old rule back.
