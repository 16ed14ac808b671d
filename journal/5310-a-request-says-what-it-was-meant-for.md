# 5310. A request says what it was meant for

**Problem.** A frozen server applied a page's message or stop after the conversation had been deleted ([4930](4930-a-woken-server-revived-a-deleted-conversation.md), [5120](5120-a-test-of-late-messages-and-watches.md)). A fix that guessed a request's age refused plain sends, and [was undone](5150-the-refusal-of-late-messages-is-undone.md).

## No server can tell by itself

Take two runs. In both, a message with the id `a` is stored, its conversation is deleted, and a second later a server reads a request with that id and that content.
In one, this is a copy that a proxy or a frozen machine has held up. In the other, a program has just sent it, to use the name and the id again, as it may (`test_a_deleted_conversation_s_name_and_ids_are_free_at_once`).
Every server and node sees the same bytes at the same times, and only the second must be stored. So whatever a deletion keeps, even the name and all ids, one run is answered wrongly. The same holds for a stop and its key. Only the sender knows.

| Option | Verdict |
|---|---|
| Keep hashes of the deleted ids, and refuse them | Not built. It refuses the second run. A deletion would also have to load its conversation and create a channel, which a failing bucket, a full disk and a folder's token all refuse. |
| The same, with a redirect that only a living sender follows | Not built. It has the same costs, and many clients follow no redirect of a POST. |
| Create an empty conversation first, and send into its life | Not built. It is exact, but every first message takes a second request, and a late first step brings the name back. |
| **The request has a proviso** | Chosen. It stores nothing, and both conditions exist in the broker. |

## The design

**An attempt acts only on the conversation that its page has seen. If the page has seen none, it acts only while the page waits for it.**

The first is `expected_life`, and needs no clock. The second is `not_after`, in the cluster's time, which a page gets with each snapshot. The page's estimate of that time can only be early.
An unmet proviso gets 412 and the time, and a page that is still there asks again with another. So nobody hears of a refusal unless a deletion has intervened and an earlier attempt may have been deleted with the conversation. That page gets `UnknownOutcome`, where its repeat used to bring the message back.
A request without a proviso is treated as before, so nothing that 5150 lists can recur.

An independent test found two faults of the first form. A standby's copy has another life, so a failover passed for a deletion. The page now goes on if it sees one of its turns there, with the same id and time.
And a page repeated a first message whose turn had come and gone during one attempt. A message whose turn has been shown now counts as stored.

**Costs.** A first message that takes over 5 s to reach its shard is stored only by a repeat. It is thus not stored if its page is closed meanwhile. Repeats get more time ([5330](5330-a-slow-route-stored-no-first-message.md)). A page that has missed a deletion makes one request more.

## What stays open

- Senders that give no proviso, by the proof above. Those are direct calls of the libraries, and HTTP clients other than the page's module.
- A first message whose attempt fails at once, and whose copy lands within its 5 s, after a repeat and a deletion.
- Until its first snapshot a page has only its own clock. If that is fast, its first message can be late by as much. Asking for the time first would have cost most new conversations a round trip.

**Tests.** `test_turns_late.py`, the tests of a page at the end of `turns.test.ts`, and the case `a-woken-server-revives-a-deleted-conversation`, which now passes. The three cases of 5150 pass too.
