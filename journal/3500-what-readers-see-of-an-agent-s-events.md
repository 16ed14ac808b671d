# Readers see only the events that the application names

**Problem.** LangGraph sends its whole state after each node, in `snapshot` and again in `rawEvent`. `ag_ui.run` stored each event whole, so readers saw every tool's result although `tool_result` parts hid it.
Each turn also stored all earlier ones again. With one result of 1 KB a turn, a study found turn 76 at 279 KB, and the 98th message refused.

**Options.** None but the last was built.

| Option | Why not |
|---|---|
| Drop `rawEvent` and the state's `messages` | It fixes LangGraph's default graph only. A tool can write any key, and a custom event can carry anything. |
| Remove values that equal a known result | A result that has been parsed, cut or reworded passes. LangGraph also sends a tool's custom events before its result. |
| Show events until the first call | State would stop in the middle of a conversation, and an unstreamed call is announced only after it has run. |
| **Show what is named in `show`** | It breaks pages that relied on state without `show_results`, until they name their keys. |

A delta that moves a value between a shown and a hidden key becomes a snapshot of the shown keys. That needs the state, which `jsonpatch` follows.

**Stored conversations.** Nothing told an old part of the adapter from a new one, or from one that a handler had made on purpose. So the core now writes `"vetted":true` into the record of each `ag_ui` part, and takes it out when it reads.
An event without the mark is shown only if all turns are loaded, and none up to its own has a hidden result. Looking at its own turn alone lost, since a later turn's state repeats earlier results.
Hiding all old events lost too, since it empties conversations that never had a tool. The records themselves are unchanged, and a token that reads the channel still gets them.

**Tests.** `test_readers_see_only_the_events_that_are_named`, and `test_an_earlier_release_s_events_are_shown_unless_they_may_hold_a_result` on records of `34fe1255`.
