# A page sends only the user's last click

**Problem.** With the example's agent servers killed, Approve and then Decline ran the refund in 2 of 2 tries, and Approve and then Stop in 9 of 18. Three of those stopped turns never showed it.
[2420](2420-a-refund-ran-after-decline.md) had made replies keep their order, so the first click won, and was repeated for 30 s against whatever the user did next.

**Options.**

- *Take a 503 to mean that the reply has not arrived.* A proxy also answers so after a server has stored the reply and died. Rejected, since the page would offer a Decline that cannot work.
- *Number the clicks, and let the server take the latest.* The handler has begun by the time the second arrives. Rejected.
- *Keep a reply in the page while the page is not connected.* The events' connection already says whether a server is there. Chosen. A reply that has left and got no clear answer may have arrived, and `canReply` then offers no other value.
- *Refuse a second reply once the first may have arrived.* A page that still offers the button would go on repeating the first against the last click. So the second ends the repeats, and the turn's `replies` say which has counted.

A reply has no deadline any more: giving up after 30 s left a page that could neither decline nor learn the outcome. A stop that got no answer is stored, and repeated at each connection, since a reload would otherwise drop it while the approval stayed.
Tabs tell each other of clicks through a `BroadcastChannel`. Two devices cannot, so there the first to arrive counts and the other is shown as `lost`.

**Steps.** A stop cancels the handler, so a refund could run and neither its result nor its part be stored. Showing the stored results would miss exactly that one. A worker now stores `begin` before it calls a step's function, and reads it back.
The order of the records decides: after a stop the function is not called, and otherwise readers get the step's name. That costs one append for each step, which was not measured. Results stay private.

**Tests.** `test_the_last_click_counts_while_the_servers_are_dead` and its two neighbours count refunds in Chromium. "a stopped turn shows every step that ran" has the step whose result is never stored.
