# Open: why no rule fixes the three known issues of isolation

The attacks of [633](633-the-attack-on-verdicts-loans-and-watchers.md) and [646](646-a-second-attack-on-verdicts.md) left three expected failures in `worker_deaths`. The broker learns only which loans a worker had when it died,
and a poison message can take any time to kill. So if two channels share a worker that dies, there are two runs that differ only in which is the poison, and the broker acts alike in both.

With `max_attempts` of N, the documents promise:

- **The bound.** One message kills at most N + 1 workers, and is then parked.
- **Innocence.** A channel that only shared those workers is not parked.
- **Progress.** No channel waits without limit while a worker has room.

Take one worker, which runs the last attempt of channel A for as long as it likes. Channel B has a message.

1. If B is never lent to that worker, progress is broken. This is `last_attempts_do_not_wait_for_each_other`, where B is a last attempt too.
2. If B is lent and the worker dies, then in one run A is the poison and has killed N + 1 workers. The bound requires that A is parked.
3. In the other run B is the poison. A is parked there too, which breaks innocence. This is `a_poison_message_that_no_other_worker_takes_parks_no_bystander`, where B is an ordinary channel.

So every rule fails one of the three in this case. The broker gives up progress where B is a last attempt, since that death would surely park a bystander. It gives up innocence where B is ordinary,
since B is then seldom poison and one long job would otherwise stop a small pool.

`a_bystander_shares_at_most_two_deaths_with_a_poison_message` is the same argument one death earlier. Two channels have shared two deaths, and progress puts them on one worker again. After its death the poison message must
show `failures` of 3, or a handler could not give up on it. Its neighbour has the same history, and so shows 3 too.

| Considered | Why it does not help |
|---|---|
| Let A and B take turns on the worker | Ending a loan restarts its job, so one that is longer than a turn never ends. |
| Hold both back after a shared death, as for a [doubtful one](751-a-parking-that-ended-by-itself.md) | No later news says which was the poison. To lend them again breaks the bound, and not to is parking by another name. |
| Do not count a shared death | A poison message on busy workers would kill without limit. |
| Have the worker say which handler was running | Handlers run at the same time, and a process that runs out of memory says nothing. |

Only more workers, or a process for each last attempt, remove the case.
