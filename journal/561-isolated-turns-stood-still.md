# After two crashes, half of the answers stood still

**How it showed.** In `isolated-turn-waits` two servers died under six long answers. Three healthy servers took one each, and the rest waited for minutes.
`turn-behind-balancer` failed now and then when the poison message was not lent a fourth time. That needs only an innocent turn with two deaths on each of its three servers.

**Cause.** From the second death on, a client took one such loan at a time, without limit. That was so even where a death could park nothing.

**Fix.** Isolation is strict only for the last attempt, whose death would park the channel. Any other isolated channel is offered as `overdue` after 5 s, and is then taken beside the others.
A last attempt that is overdue is taken beside them too, which is what `turn-behind-balancer` needs. Each kind has its own queue, so one that a member declines hides no other.

The wait doubles with each death. With a fixed one and no `max_attempts`, a job that takes longer than the wait would die beside the same poison message for ever.

**What is left.** Last attempts still wait for each other, which `last_attempts_do_not_wait_for_each_other` shows. Suppose that two of them share a worker, and it dies. Either message may be
the poison. To park both parks a bystander, and to park neither lets the poison kill one worker more than is promised. So no rule keeps both promises and never waits.

**Tests.** `worker_deaths::a_client_has_one_isolated_loan_and_ordinary_ones_beside_it_until_another_is_overdue`, with the mutant `isolation-never-gives-way`, and `attempts` in Python and TypeScript.
The earlier test, that a client has one isolated loan for 20 s, required the bug. It now requires that of last attempts.

**Cost.** Three optional fields. With too few servers, an innocent turn can share a third death with a poison message, where it used to share two.
