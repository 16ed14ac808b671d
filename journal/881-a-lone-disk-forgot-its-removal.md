# A lone old disk forgot its removal

**How it showed.** The tester of [872](872-a-removed-lone-disk-served.md) found it. In `old-lone-disk-forgets-its-removal`, such a disk stopped as removed, and then served at a later start at which the others were silent.

**Cause.** It noted nothing.

**Fix.** It keeps the description that removes it, as any removed node does.

**Test.** `a_disk_from_when_its_node_was_alone_stops_if_it_hears_that_the_node_has_been_removed` now starts it again with the others down. It cost nothing.
