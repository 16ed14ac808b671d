# A replay skipped messages across a salvage

**Found by** an independent test of salvages: `a-replay-skips-messages-across-a-salvage`.

**Cause.** Every library pages with `read` from a bare position. A salvage between two pages gave the first page's positions to other messages, and the replay went on behind those.

**Fix.** A page has its generation, and a read may bring one, as a follow does. The clients' shared core remembers where its last pages ended, and adds the generation to a read that begins there.
So the rule is written once, and also covers applications that page by themselves. An argument of `read` would have had to pass through four libraries and every loop over pages.

**Test.** `disasters::the_page_after_one_that_a_salvage_has_undone_is_refused`.

**Cost.** Two new fields, and up to 8,192 names in each client. A replay is no longer covered once its client has read 4,096 other unfinished pages since its last, or the same page anew.
