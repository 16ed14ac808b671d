# 4201. A standby from the feed

**Problem.** The feed's events come late, twice and in any order, and an import only appends. A name can also begin again with the same ids, after a deletion or after an expiry that has no event.

| Option | Result |
|---|---|
| Export the turn that an event names | A late event puts its turn behind its child. Not built. |
| Export the whole conversation each time | Right, but a conversation's bytes grow with the square of its length. Not built. |
| Ask the standby what it has | It needs a way back, which a pipe lacks. Not built. |
| **Give a conversation whole at first sight, and then what is new** | Chosen. A failure of the sink ends the call, and with it all that the follower has noted. |

A whole conversation comes behind a line that names its oldest turn by id and time. That one line covers a trim, and a name that has begun again.

**A pipe cannot acknowledge.** With `export --follow | import`, a batch would be committed while it was still in the pipe. So the guide uses the feed's command for each batch, which costs a new connection each time.

**A follower can outlive a failover.** If the first region returns, its copy of a conversation would replace the standby's, with the turns that users have had there since. So a removal passes over any conversation that has a turn which was not imported.
For a like reason, a conversation that is absent without an event is left alone: after a salvage the standby's copy may be the only one.

**A removal's event comes before the removal.** Waiting for the removal has no bound, so the follower takes the event's word, for as long as the conversation still ends where a deletion requires.

## The loss of a region

`test_turns_standby.py` kills three nodes and the follower beside them at once. The standby is one node behind a relay that adds 70 ms to each round trip. The host had a load of 70 to 140.

| Users | Turns | The oldest lost turn had ended, in each run |
|---|---|---|
| 20 | 600 | 1.6 and 1.2 s before |
| 200 | 6,100 | 2.5, 1.9 and 1.2 s before |

Every conversation went on in the standby. One more run of 200 gave no figure: it was ended after 90 s, while the test still let its client wait a minute for the lost cluster.
