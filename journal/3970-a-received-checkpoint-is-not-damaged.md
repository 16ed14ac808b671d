# What a received checkpoint lacks is not yet damage

**How it showed.** Seeds 2000007000002 and 2000007000047 failed with "a healthy disk is distrusted". We feared a loss, and since the message was the 256th of its channel, first suspected the joining of runs.

**Cause.** Breakpoints in the failing binary showed two lookups of that message. A transfer to node 5 had waited for 17 s, and rightly left it out, because its history of a second had ended. Node 5 then led, and
exported the checkpoint that it had received before it had made one of its own. That checkpoint held the message, which lay nowhere, so [3760](3760-a-held-message-that-lies-nowhere-is-missing.md) reported damage.
Nothing was lost. But a healthy node would log an error, and with 128 such messages count its disk as unfit for a leader.

| Option | Verdict |
|---|---|
| Export no checkpoint that has been received | Not built. A restart forgets which one was, and a leader without room for a checkpoint could give no copy. |
| Exports never report what lies nowhere | Not built. A leader that really lacks a message would not learn it, and would let the last node that has it give up its copy. |
| **Report it if a later checkpoint still holds it** | Chosen. Exports and answers to repairs go by a checkpoint, so they only doubt. A read goes by the applied log, and reports at once as before. |

The receiver still gets a tombstone, which is true there, and which goes with its own next checkpoint.

**What stays.** A sender whose next checkpoint comes before it has applied the death still raises the false alarm. No seed has shown that. To rule it out, a transfer would have to carry the entry by which its sender judged.

**Tests.** `what_a_transfer_has_left_out_is_damage_only_if_a_later_checkpoint_still_holds_it`, with the mutant `left-out-message-is-damage-at-once`.
