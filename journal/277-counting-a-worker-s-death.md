# A worker's death counts as an attempt

## The problem

A message that killed its worker was lent again without end. With `max_attempts` of 2, one such message killed 13 workers in 40 s, and nothing was counted.
Each move also took 3 s, where issue 19 asks for 1 s. The options below were argued, and only the chosen ones were built.

## Knowing that a worker has died

| Option | Why not, or why |
|---|---|
| Count every loan that is taken from an absent holder | It needs no new command. But a failover, a dead relay and a partition all make holders absent, so the broker's own failures would park channels. |
| Count at each borrow, and take it back on a detach or a suspension | The same, and an overrun would count too. |
| Let each loan ask for a shorter absence | It would also shorten the wait after a failover, when every worker needs time to find the new leader. |
| **The leader that sees a direct connection close waits 0.5 s, and logs `Abandon` for each loan** | Only that leader has the evidence. One mechanism gives both the count and the quick takeover, and every doubtful case falls back on the 3 s wait. |

The wait ends when an `Open` is read, and not when it is bound, because binding waits for the log. A borrow that is applied after its worker has gone is recalled
with the rest and not counted. Without that, a worker that died with a borrow in flight would keep that channel for 3 s.

A relay could tell the leader which end had closed. It copies bytes without knowing where frames end, so it cannot add one. A death behind a relay is therefore never counted.

## Finding the guilty channel

A worker has up to hundreds of loans, and all of them get the attempt. After two deaths a channel's loans are isolated, and only those can park it.

| Option | Why not, or why |
|---|---|
| An isolated loan is its worker's only loan | It never parks an innocent channel. But a server with 256 turns would have to drain for each channel that had shared two workers with the poison, and then answer that one alone. |
| Isolate after any two attempts | An outage of a model fails thousands of channels twice, and they would then recover one to a worker. So the cursor counts deaths apart from calls of `fail`. |
| The leader limits each member | A member borrows from every shard, and no leader sees the others' loans. |
| **The client takes one isolated loan at a time, beside its ordinary ones** | With one poisonous message, a bystander never has more deaths than the poison, so the two are isolated by the time that either can be parked. |

A second poisonous message, on its first two attempts, can still kill the worker of an isolated bystander. To make that rarer, the first death is not held against the limit.
With `max_attempts` of 3, a bystander has to be unlucky twice more after it has been isolated, and a poisonous message kills four workers, which is what the issue allows.

A client that has its isolated loan declines the next such offer and keeps its room. The leader lets that offer lapse after 200 ms, as it does an unanswered one.
A second queue for isolated channels would lend them sooner, but the lapse needed no new state, and it keeps them out of the other channels' way.

## Skipping

`skip` names the message, so two operators who press the button do not skip two. It could have been an attach, a commit and a resume from the command line.
That would displace a named holder, lift a suspension, and leave the job half done if the command were interrupted.

## Turns

Parking writes no message, so a follow never hears of it. A watcher inspects the channel after 2 s of silence while a turn is queued or running.
A new topic of turns now has `max_attempts` of 3. That made an old habit dangerous: a worker failed its loan when the cluster refused its writes, so a full disk would have parked
conversations. It now suspends the loan for a second.

## A wrong guess

The script for a failover first saw the loan move after 6 s, and I took that for a slow election. The election took 20 ms. In a cluster that had just started, the shard
changed leader again after 3 s, and the second leader waited afresh, as it always has. The script now lets the cluster settle first, and counts from the election.
