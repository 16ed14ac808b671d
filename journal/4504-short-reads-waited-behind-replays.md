# 4504. Short reads waited behind long replays

**Found by** an independent test. Beside 48 replays, a follow of one message took 2.4 to 6.1 s, and every `turns.list` failed after 10 s.

**Causes.** A follow asks for 1,000 messages and limits them by bytes, but a read counted as small only by its count. And all longer pages shared one queue and one budget.

**Fix.** A follow's count is now limited by its bytes, at the least that a message costs. That made the follow take 2 ms, and the report's guess was that it would mend the list too. It did not, since a list first reads its index of 200 entries.
That page took turns in slices with eight long ones, at a tenth of a thread. Pages of up to 500 messages now have their own threads and their own share of the background's budget.

Raising the limit of a small read would have been simpler. But small reads never rest, so paging through history would have escaped the budget.

**Cost.** Under strain, pages are guaranteed a fifth of a thread for each worker, where it was a tenth. A node has three more idle threads.

**Tests.** `a_follow_that_asks_for_few_bytes_is_a_small_read` and `neither_a_small_read_nor_a_short_page_waits_for_a_long_one`. In `a-follow-of-one-message-waits-behind-replays` the list takes 0.8 s.

**Left.** Long replays still queue until near their deadlines before they are refused. A connection's `read` calls still share four slots, whatever their lengths.
