# 5375. A response that was held for its judges passed its stream filter

**Found by** an independent test. A Pydantic AI agent masked a card in its event stream. With any validator, readers got the card. `38686322` did not have this fault, which came with [4643](4643-answers-wait-for-their-judges.md).

**Cause.** A held response's filtered events were thrown away, and new ones were made of the accepted response.

**Fix.** The events are put together before the filters and after them. Where the two differ, the filtered parts take the place of the accepted text, reasoning or call. If a judge has changed that too, the accepted response goes through the filters.
Doing that always would be simpler, but would give every observer each event twice, and a filter of deltas would get none.

**Cost.** Where both have changed a response, the agent's stream handlers get its parts a second time.

**Test.** `test_a_filter_applies_to_a_held_response`.

**Afterwards.** An independent test showed an approved call being made with a filter's mask as its argument. So only text and reasoning are filtered, and a held call is shown as it was accepted. An agent whose responses are not held still has that fault, as before: its resumed run is made of the events that were shown, so a fix needs a private copy of each filtered call. `test_a_call_s_mask_reaches_readers_and_not_its_tool` is expected to fail, with and without a validator.
