# A slow holder passed for a stuck cluster

**How it showed.** `MODE=topics SEED=710017 reproductions/run aimed-faults` and `CREEP=8 SEED=710023 reproductions/run overlapping-faults` each reported that a healed cluster
had not delivered the rest of a channel.

**Cause.** The check was wrong. One holder in five pauses for 0.3 s after each message, and the end of a run allows about 18 s for what is left. In all three channels such a holder had over
60 messages to take. The records show it taking one every 0.3 s until the time was up.

**Fix.** Holders no longer pause once their conversation's last check has begun. The load, the faults, the time allowed and the rules are unchanged.

**A second reader's check.** The change is as strict. In the three records, the holds took 60, 86 and 61 messages, and no gap between two was over 0.3 s, so the cluster never kept them waiting.
With the change and the same binary, each seed held in its one further run. As a control, holders were made to hang once the last check had begun, and all three rules then failed, over 40 times each (seed 710040).
Slow holders still build their backlog under the faults, and must still get it unprompted. Only their pauses in the healed cluster are gone.
