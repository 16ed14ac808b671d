# 824. An attack on split stamps, sweeps, statuses, counts and the report of room

The fixes of journals 790 to 794 were tried on real processes at 404661e4. No message was lost or left early.

**What broke.**

- *Doubt about the time undoes a channel's last split (790).* `Restamp` adds the doubt to a period's last millisecond, so the new stamp falls into the next period and is merged again.
  After 0.4 s of doubt, a `history` of 40 s held a message for 59.1 s, twice. Without the doubt it was 49.8 s.
- *`max_channels` is passed by more than two seconds' births (792).* With limits on 250 topics, one node took births for 2.7 s beyond the limit with 2,500 shards, and 3.7 s with 4,096. With 1,500 it was 1.2 s.
  The sentence that 792 added to the guarantees, that sums "are later", has no bound, so it narrows that promise. Before the fix, a node with 3,500 shards could not even create those topics.

**What changed within its promise.** A split gives the messages that have gone a period's boundary as their time. So a read since a time between the last of them and that boundary
is now refused with `NOT_HELD`, although it would miss nothing. That time is older than `history`, and the protocol refuses if a message "may have gone".

**What held.**

- Six runs made 319 random changes of `history`, both ways, and added and removed groups, under 270,000 sends. Two had kills of one node or all, a pause, drains and slow reads, one a clock that was 2 s ahead, and two round trips of 1 s.
  No message left early or came back, no unread one vanished, and no new group's position moved. Three of the runs ended by killing each node in turn, and every channel kept its first and last message.
- Two pools, one of a new group, got all of 6,000 channels while reads took 3 ms and checkpoints went on. A topic without groups kept its 1,500 channels through 49 changes of `idle`.
  No counter says how many pages were overtaken.
- `aimed-faults` passed in the modes `topics` and `full`, as did the cases of 791 and 793.

**Changed tests.**

| Change | Verdict |
|---|---|
| The simulator's model applies `Restamp` | As strict for every earlier command. It checks a `Restamp` only against the message's own time, so it would accept one that ignores doubt. No test or mutant names `widest_doubt` or `latest_for`. |
| The pinned formats and the commands' bytes | As strict. They only gain the new commands and fields. |
| The mutant `pool-sweep-trusts-overtaken-page` | The same fault, in the line's new form. |
| `a_nearly_full_disk_says_so_and_recovers_by_itself` | As strict. It requires the same news, from the call that now gives it. |
| `SHIM_READ` in the shim | It does nothing unless a case sets it. |

**Not tried.** A split on full disks or during a salvage, and a doubt of hours followed by a small one, which `widest_doubt` would add in full again.
