# A disk that crawled kept its shards

**How it showed.** The tester of [804](804-a-long-read-passed-for-a-hang.md) found it. In `crawling-disk-keeps-its-shards`, one disk takes 100 ms for a read. Its node delivered nothing in 40 s and was called healthy, where it used to hand over in 3 s.

**Cause.** Every pause counted as progress, however little had been read, and the holder got nothing until the whole job had ended.

**Fix.** A turn has at least 8 items. A read for a hold, or for a follow that goes on, then ends with what it has. A page pauses only at 15 ms an item or less, and otherwise runs on and is found to have stalled.

**Test.** `on_a_disk_that_crawls_a_page_shows_no_progress_and_a_delivery_ends_early`, with the mutant `reads-crawling-disk-shows-progress`.

**Cost.** A node whose reads take under 375 ms delivers backlogs at that pace, and does not hand over for them. Where all disks take over 15 ms, a page that needs 3 s still moves leaderships, as before 804. [815](815-pages-on-slow-disks-again.md) has more on that.
