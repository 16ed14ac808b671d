# The attack on the fixes to clocks

The fixes in 550 to 555 were read, and then attacked with scripts and fresh seeds. What broke is in 680 to 683.

**Tried in vain.**

- By reading: `Doubt` is applied from the entry alone, and `doubted_until` travels in the summary, so checkpoints, transfers and salvages cannot make replicas differ. A piece that is judged gone without its record
  was applied after `doubted_until`, so no record can hold it for longer, however the doubt compares with `history`.
- About 1,000 random scripts in which one node's clocks stepped, drifted or stood still for up to 12 s, among pauses, restarts, reboots and cuts of any nodes. Apart from 682, nothing began early and the log was never ahead.
- A worker's death while its leader heard no clock. In three timings no verdict was logged at all, so no back-off began early.

**Beyond the promise.** When two of three machines were suspended with their monotonic clocks, and the third's clock was wrong or all had leapt, about 1 script in 15 ended with a time that was out,
by up to the length of the suspension. That takes faulty clocks on every node. If both clocks of a node jump while the third is down, what begins meanwhile is late by the whole jump, and stays so. That is 553.

**Three seeds** are the case of [553](553-two-clocks-that-nothing-tells-apart.md), with nodes down or cut off. In 16002752 and 16610008 a node's two clocks drift together. In 16001259 a wall clock gains 13% from a tenth of a second after
its boot, beside a monotonic clock that gains 7.7%. The proof holds, but only for a node that has not been outvoted since it booted. A reboot forgets that verdict, as it may have in 16002752.

**Whether the tests stayed as strict.**

- Each of the two former `should_panic` scripts ran a wall clock's drift first, and panicked there. They are now split: that drift must pass, at more rates, and the drift of both clocks is still expected to fail. The second of warm-up
  leaves out a wall clock that has drifted since its boot. The README names that case, but only the seed above shows it.
- The model takes the doubt from the log, so it would accept any doubt. It still bounds the log's time on both sides, and the history checker and `assert_log_error` bound what is counted from the latest.
- Of the mutants that were aimed anew, `clock-coasts-away-from-the-majority` and `clock-suspended-machines-outvote` follow their rules into the reckonings, and the rest have a more direct test or a changed line.
- In the guarantees every change to the section on clocks promises more than before, except that messages may get early times between two clocks, which was true and unsaid.
- `clock-leap-followed-at-once`, `clock-log-time-lags`, `clock-unchecked-once-it-has-stopped` and `clock-unconfirmed-time-logged` were planted again, and their tests fail.
