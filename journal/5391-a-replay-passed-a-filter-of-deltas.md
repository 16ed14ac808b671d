# 5391. A replayed text passed a filter of deltas

**Found by** an independent test. A Pydantic AI agent masked a card in its text's deltas. After a takeover, or beside a validator that edited the answer, readers got the card.

**Cause.** A stored or edited response had each text whole in its `PartStartEvent`, and no delta.

**Fix.** Text and reasoning are given again as an empty start and one delta.

**Cost.** One more event for each such part. A filter that looks only at starts now misses these texts, as it misses all but the first chunk of a live one.

**Test.** `test_a_filter_of_deltas_gets_a_text_that_is_given_again`.
