# The Python fault test judges its history with no clock tolerance

## The problem

The test ends by deleting a delivery from its history, to show that the record can fail. On the first run `runnel check` passed the
damaged history too.

## What it was

Our first guess was the hold's own commit of the deleted message, which was still there: a hold may skip what is committed. With that
removed it still passed. The header gave 1 ms of clock tolerance, and the commit of the *next* message started 20 µs after that message was
taken. Within the tolerance it might have come first, which explains the gap. So for a handler that commits at once, any tolerance hides
a dropped message. With a tolerance of 0 the checker found it.

## Options

Make the handler wait before it commits, which weakens the load; have the checker apply no tolerance between the events of one client; or
record with none, since all the test's clients read one clock.

## The choice

No tolerance (`41ae177`). The test now plants a gap in every hold that has room for one, and more than nine in ten must be found:
3,908 of 3,914 were. A history from several machines still has this blind spot, which the second option would close.

## Later

The second option was taken too, for the rules on where a hold goes on: a commit of the hold's own client explains a gap only if it began
before the delivery. That is sound, since the commit must take effect before the message is pushed, and both times are from one clock.
Another client's commit keeps the tolerance.
