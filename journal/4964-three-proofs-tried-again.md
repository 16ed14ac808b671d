# 4964. Three proofs, tried again

## A copied skip: it can be refused

[3732](3732-a-skip-knows-when-it-was-stored.md) showed that no function of the records tells an old skip of the original from the copy's own. But a skip commits the message that it names. If the copy has not committed that, the skip is not its own.
It may still be an earlier copy's, so the conversation is refused, as it was for such a skip with a life. No worker can load it, so the refusal does not change by itself. A copy that has been served reads as before.

**Cost.** An unserved copy of a copy with such a skip was read rightly, and is now refused. **Test.** `test_a_copied_skip_that_ended_no_turn_ends_none_in_the_copy[old]`.

## A date in a remote graph's state: the framework alone does the same

AG-UI's own client sends the last snapshot back as the next run's state, and LangGraph's adapter writes that over its checkpoint. With that client and no turns, the graph sees `date` and then `str`.
The expected failure asked for more than the framework gives. `test_a_date_in_a_remote_graph_s_state_comes_back_as_from_ag_ui_s_own_client` now compares the two.

## A graph without signs: one more sign, and the proof stands

The example of [4382](4382-two-hangs-and-a-graph-without-signs.md) did have one: steps, and then a snapshot with a new message whose id begins with LangChain's `lc_`. That is now refused. So is any other agent that sends both and no `RAW` event.
With other ids, the events are a start, steps, the messages and an end. A stateless agent can send the same bytes, and waiting brings no more. That case stays an expected failure.

**Afterwards.** That refusal was undone ([5135](5135-three-guesses-undone.md)), since any agent that calls a LangChain model has such ids. The example is an expected failure again, and the copied skip is still refused.
