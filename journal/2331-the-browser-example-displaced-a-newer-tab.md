# The browser example displaced a newer tab

**Found by** trying the documents' caveats.

**Cause.** The example in `docs/http.md` attached with its `EventSource`'s first GET. A browser repeats that if no event has come, and so took the channel back from a newer tab.

**Fix.** The example attaches with a POST, and reads from the offset in its answer. A node cannot tell a repeated GET without an offset from a new tab's, so there is nothing to change in the node.

**Test.** `test_a_repeat_of_a_page_s_first_read_displaces_no_newer_tab`, which runs the document's code.

**Cost.** One more request, which the page does not repeat if it fails.
