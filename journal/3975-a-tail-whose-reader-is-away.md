# 3975. A tail whose reader is away

## The problem

Before [follows stood](3840-the-standing-follow.md), a tail had no call open while its application worked on a message. Now it has one, and that call's deadline ended the tail.
With three real nodes and a timeout of 5 s, a Python reader took a message and was busy for 38 s. Its next `anext` raised `UNAVAILABLE` from a sound cluster, in two cases:

- It had blocked its event loop, and the nodes had restarted meanwhile.
- It had slept, and the nodes were down for that time.

I had expected a blocked loop to be enough. It is not, since the follow's last answer then waits in the socket.

## Options

1. **Tell the core when the application waits.** That is exact, but costs a command for each message in three hosts. Not built.
2. **Move the deadline with each push,** as `prolong_tail` did. It counts the cluster's silence, also while nobody waits. Removed.
3. **Run out of time only in a call that has had no answer.** Chosen. Any other call's deadline leaves the tail idle. The application's next wait makes a call, with what is left of the wait and a whole timeout.

The cost: a reader that does wait through an outage may hear of it up to one timeout later.

## Found in the same review

- **A seed's allowance hid a broken promise.** Seed 32000022000001 was allowed 3,924 ms, a wrong clock's error. The guarantees allow a round trip, of 796 ms, unless most clocks are wrong. It is now a known issue, whose cause has not been found.
  The seed has since taken another course, and runs with no allowance. A script with those links and that clock, and all nodes up, is the expected failure.
- **A repair could wait for work that rests.** It shares a thread with checkpoints, and the lock for commits with reclaiming and erasure. Only imports stopped resting for it. Now all four do, until it has ended. This was read in the source, and no delay was measured.
