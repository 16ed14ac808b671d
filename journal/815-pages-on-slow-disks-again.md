# A page on slow disks moves leaderships

**How it showed.** The tester of [808](808-a-crawling-disk-kept-its-shards.md) found it. In `page-on-slow-disks-moves-leaders`, all disks take 20 ms, and a page that needs 6 s was never served, with about 80 handovers. It failed in the same way before [804](804-a-long-read-passed-for-a-hang.md).

**Cause.** A page pauses only at 15 ms an item or less. Otherwise it is found to have stalled, and the next leader begins the same page.

**What was tried.** Commit 2feb90a let a page pause if its rest would take at most 15 s, and the case passed. The next tester then showed the price, in `one-slow-disk-fails-every-page`: a node with the only slow disk kept its shards,
while its pages outlasted their callers' 10 s, alone or in a queue. One slow disk is the likelier fault, so that was undone. A page now pauses only at 15 ms or less, and only if its rest needs at most 6 s.

A fix that serves both needs a node to know that the others' disks are no better, or to judge a page by its age since it was asked for. [949](949-a-slow-page-is-judged-by-its-age.md) does the second.

**Tests.** `page-on-slow-disks-moves-leaders` failed until then. `on_a_disk_that_crawls_a_page_shows_no_progress_and_a_delivery_ends_early` covers the undoing.
`a_read_or_a_list_on_a_slow_disk_pauses_and_gives_the_same_in_the_end` began with a disk of 40 ms, and now has 14 ms, so only that case shows this bug.
