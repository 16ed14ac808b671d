# Breaking the last click, and the commit's check

A model that did not write [3520](3520-a-page-sends-only-the-last-click.md), [3521](3521-a-commit-passes-over-no-unread-message.md) and [3522](3522-threads-end-before-gevent-s-exit.md) tried to break them.

**What broke.** Each has a test that was seen to fail.

| Fault | Rule now |
|---|---|
| After a final error, such as a 401, a stop neither replaced an unsent approval nor was stored. The next reload sent the approval. | Only `close()` ends a page's storing and hearing of clicks. |
| A second tab offered Decline while the first one's approval may have arrived. A tab that was away missed the other's click, and sent its approval. | Tabs tell each other their replies' statuses, and a tab that loads asks for them. |
| A full storage kept an approval that a stop had replaced. | It then keeps no reply. |
| After a reload, one stop ended two turns: it named none, and its repeat named the first. | The repeat has the same key. |
| A commit of a closed channel's `finished` passed over the last message, if a loser had taken that. | It is refused. |
| A blocking commit passed over what an earlier job of its executor's thread, or an ended thread with its number, had taken. | The taker is a job or a context, and not a thread's number. |
| Under gevent, every exit with an open client printed a `TypeError`. | Only a thread that is ending has the callback. |

After a reload without servers, the example also said that an approval could still be changed, and had no button for that. It has one now.

I rejected letting the other tabs repeat a reply that they have heard of, because a tab that then missed a stop would send the approval against it.
I first refused every commit at an unread message's own position, which broke a program that commits the position that its send returned.
My first fix for gevent held the thread's mark in a frame that outlives the thread, so `close` never returned.

**What held.** With these fixes, 32 random trials in Chromium counted the refunds: Approve and then Decline or Stop after 0 to 7.5 s, with agents killed, frozen or well, lost responses, reloads and two tabs.
None refunded twice, after a Decline that was offered, or without showing it. 225 exits under gevent, of nine kinds, had no crash. Keys, key sets and settings with a byte-order mark and CRLF work.
Go's `Next` and Rust's `next` were only read: they take nothing when they are cancelled.

**What no library sees.** A function of the application that awaits a message and is then abandoned has received it. A tab that is closed before another one returns cannot tell that one of its click.

**Changed tests.** The two tests of replies follow the reversed rule, and check more than before. The case of the race's loser accepts only a refusal beside the right message. The test of closing from another thread is stricter.
