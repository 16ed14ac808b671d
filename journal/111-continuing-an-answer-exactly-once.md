# An agent that takes over mid-answer writes its token into the channel

## The problem

In `examples/chat` an answer is a run of messages. When another agent server takes over, the old one may be only frozen. The broker
fences its commits, but not its sends, for anyone may send. Woken, it sends a word before it has heard that it was displaced.

## Options

| | Why not |
|---|---|
| Check the hold before each send | The freeze can fall between the check and the send. |
| Number the words, and keep the first of each number | Nothing is doubled, but a real model never answers the same way twice. Two servers' texts would interleave, and the newer one would continue from words that lost. |
| Have the broker refuse a send with an old token | It would be the simplest to use. It is a new call in the contract, and helps only where answers go to the channel that is held. |
| **A `takeover` message with the hold's token** | |

These were argued and not measured, since they differ in what they guarantee.

## The choice

The new holder sends `takeover`, and continues from the words that it reads before that message. Every reader leaves out later words
with a lower token. All see one order, so all agree. A send that ends as unknown needs nothing more: the server drops the
connection, and the next hold has a higher token.

With the comparison of tokens taken out, the browser test fails at the freeze, with "taken the the channel". So the late word is
real, and the page does not hide it.

A frozen server also wakes to connections that the browser has long given up. If it attached for those, it would take the
conversation from the live one. So it attaches only after the browser has spoken, and a page that has the focus reconnects if it is displaced.
