# 1050. A page's stop named a turn that had been stopped already

**How it showed.** A tester of the clients killed a turn's server, interrupted the turn from a page, and pressed Stop. The stop was ok, and the new message was answered to its end (`a-page-s-stop-ends-nothing`, 11 of 11).

**Cause.** [Entry 981](981-a-stop-was-spent-on-a-stopped-turn.md) mended only a stop without an `id`. A page names the oldest unfinished turn, and could not see that this one had a stop and was only waiting for a worker.

**Fix.** A turn's state has `stopping`, which is true from its stop until it ends, and watchers get an event when that begins. It also covers a queued turn whose tentative stop is unsettled.
A page names the oldest unfinished turn that is not stopping. If all are, it names the oldest again, which ends a parking that an earlier stop has left.

The other option was to send no `id` when the page sees several unfinished turns. Two devices that stop the same turn at once would then end two turns, and so would a stop that arrives after its turn has completed.

**Tests.** "a page's stop passes over an interrupted turn whose server has died", and `test_watchers_see_that_a_turn_is_stopping`. The case now passes.

**Cost.** One more field in each turn, and one more event for each stop of a running turn. A second press of Stop ends the next turn as soon as the page has heard of the first, even if the first turn still shows as `running`.
A page that is served by an earlier release behaves as before.
