# A freeze passes for a cut

**How it showed.** `turn-freezes-fleet` failed now and then. In `freeze-passes-for-a-cut`, 100 servers freeze during a last attempt, on a sound network. In five runs, 0, 3, 3, 5 and 6 of their turns were not parked.
Such a turn shows as `running` until its 10 minutes are over. Nothing is lost. Commit d143c8d parked all 100 in each of three runs.

**Cause.** `Link::is_acknowledged` compares a probe's age with `tcpi_last_ack_recv`, which counts in the kernel's ticks. An immediate acknowledgment can therefore look older than its probe.
It is then believed only after 800 ms, which since [757](757-a-short-cut-parked-a-turn.md) makes the freeze doubtful.

**Fix.** None has been made. The comparison should allow for one tick, which is at most 10 ms. With that emulated by a preloaded library, `turn-freezes-fleet` passed 30 of 30 runs, against 16 of 20 without.

**Test.** The case is expected to fail, and passes now and then.

**Fixed since,** in [759](759-a-prompt-acknowledgment-was-missed.md).
