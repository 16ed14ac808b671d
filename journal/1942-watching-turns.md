# Watching turns

## The problem

In a trial with no server and 200 turns waiting, the only alert that applied needed an hour. With 20 postponed turns it never fired, because it passed over every node that had a suspended channel.
Waits for people make that the usual state. Nothing showed pools' members, first tokens or a certificate's end, and a route and its handler had different traces.

## A backlog beside suspended channels

| Option | Verdict |
|---|---|
| Alert if the oldest message is old and not all unread channels are suspended | Not built. One long wait and any running turn would raise it. |
| A second timeline in the census, without the suspended | Not built. A suspension ends with no change of its record, so a turn that came due with no server would never be counted. It would also change the disk format and every send's path. |
| The age of the pool's queue | Not built. A new leader has no pool until a member joins, and holders need none. |
| **A paced walk over the unread channels, only where the census can't tell** | Chosen. It is off the messages' path, and costs nothing unless somebody scrapes. |

At five pages a second, a node walks 100,000 unread channels in 80 s by arithmetic. The alert's threshold is an hour.

## The rest

A broker does not parse transcripts, so the first token is timed in the engine of turns, once for all three hosts.

The libraries start no span, and depend on no package. They only make the sender's span the active one around the handler, if the application has OpenTelemetry. Baggage is left out, since it would be stored with the message.

A certificate's end comes from the error that rustls gives for a time far ahead, which saves a parser of X.509.
