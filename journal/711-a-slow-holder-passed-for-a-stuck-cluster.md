# A slow holder passed for a stuck cluster

**How it showed.** `MODE=topics SEED=710017 reproductions/run aimed-faults` and `CREEP=8 SEED=710023 reproductions/run overlapping-faults` each reported that a healed cluster
had not delivered the rest of a channel.

**Cause.** The check was wrong. One holder in five pauses for 0.3 s after each message, and the end of a run allows about 18 s for what is left. In all three channels such a holder had over
60 messages to take. The records show it taking one every 0.3 s until the time was up.

**Fix.** Holders no longer pause once their conversation's last check has begun. The load, the faults, the time allowed and the rules are unchanged.
