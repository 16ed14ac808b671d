# A message between promises

## The problem

A hold gives nothing from the moment that its holder asks for a suspension. In Rust and Python, taking a message and having it
are one step. In JavaScript the message then passes through several promises, those of `next` and of the async iterator, and other
code runs between them. If that code suspends the hold, the loop still gets the message.

I first thought that window too short to matter. But one frame often carries an answer and a delivery, so whoever awaits the answer runs just
then. A scripted test that suspends after 0 to 11 microtasks failed at 1. The fault test had passed, and could not have seen it: the history
has the time at which a message is taken, and there the loop that takes also suspends.

## Options

- **Take at once, and yield to the event loop each millisecond** so that a backlog holds up nobody (`353c58d`). 40 to 47 µs of CPU a
  message at full speed. It has the window.
- **Fewer promises on the way.** A hand-written iterator leaves one, so the window gets smaller and stays. Not built.
- **Take each message in a `setImmediate` callback of its own.** Node has run all microtasks before such a callback, so nothing but
  the message's own chain runs until the application has it. 40 to 52 µs.

## The choice

The last. Its cost is lost in the noise, and it needs no time slice: each hold gets one message for each turn of the event loop,
and sockets are read in between, so a takeover is heard of in the middle of a backlog.

## Whether the fault test can fail

Three bugs were planted in the built client, one at a time, and `runnel check` found each:

| Planted | Violations |
|---|---|
| A restart keeps what is buffered | 266 of order, 237 of `fail` |
| An aborted or late call is always refused | 1,134 of refusals, 52 of the newest attach |
| A new round keeps the last position taken | 1 of order |
