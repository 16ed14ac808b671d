# 832. An attack on exact splits and slow pages

This tested the fixes of [860](860-a-split-refused-a-read-since-a-time.md), [861](861-doubt-undid-a-split.md), [815](815-pages-on-slow-disks-again.md), [816](816-a-busy-listing-never-ended.md)
and [817](817-expiries-before-a-handover-were-not-counted.md) on real processes, at commit 2feb90ab.

**Found: 815 lets a node with the only slow disk keep its shards while its pages fail.** Before 815, the node handed over after 3 s and the reads were served.

- One reader asks for 130 messages at 100 ms each, and gets `UNAVAILABLE` at every try. 815 assumes that a caller waits 15 s, but all three clients wait 10 s.
- Thirty readers ask for 200 messages at 20 ms each, and 84 to 86 of 90 reads fail. Each page needs only 4 s, but the estimate leaves out its time in the queue.

**Also seen.** While nodes are paused in turn, `deaths_total` counts about 0.1% more than the deletions. It did so before 817 too.
A listing that needs 44 s did not end while its topic's settings changed every 15 to 35 s, as 816 would suggest.

**What held.**

- `history` changed at random on 120 busy channels, under kills, pauses, drains, slow reads and a clock 3 s ahead. No message left early or late, came back, or left unread.
  One run said that replicas differed. Its checker did not stop senders that were still asleep. With those stopped, the same seed passed.
- With round trips that switched between 0 and 900 to 1,400 ms, none of 24,000 messages left early. No read since a time missed a message.
  With round trips of 500 ms, messages left up to about 150 ms early. Doubt of up to 250 ms is not logged, and the documents allow 400 ms.
- Listings of 44 s over channels with an `idle` of 8 s missed none of 1,398 channels that lived throughout. Commit 5c9a42ae missed 290.

**The changed tests.**

| Test | Verdict |
|---|---|
| The model's check of `Restamp`, and the two scripts that now have the model | Stricter. |
| `a_split_stamp_takes_neither_an_unread_message_nor_one_of_another_life` | As strict. It passes a new argument. |
| `a_long_read_that_makes_progress_is_no_stall_until_it_hangs` | Restored exactly as in 804. The variant with a waiting read has lost its last assertion, that a hang is then noticed, which only the first now checks. |
| `a_read_or_a_list_on_a_slow_disk_pauses_and_gives_the_same_in_the_end` | It has its 40 ms again. It asks for 10 pauses where 804 asked for 30, which follows from turns of 8 items. |
| `on_a_disk_that_crawls_a_page_shows_no_progress_and_a_delivery_ends_early` | **Weaker.** Its disk is ten times slower, and it now expects a pause where it forbade one. It fixes the wrong 15 s in place. |
| The two mutants that were edited | They follow the code. |
| `expiries_just_before_a_handover_are_counted` (new) | It lets three plays miss expiries, so it shows only that most handovers count them. |
