# The console's skip button acted on an earlier message

**How it showed.** A tester of the operator's tools had two messages fail in a row between two refreshes. The button then read "Skip message 1-2" and asked to skip 1-1,
which was refused until the page was loaded again.

**Cause.** A refresh keeps an element that looks the same, so that it keeps its focus. It also kept that element's handler. When rows moved up, a button could likewise act for another group.

**Fix.** An element that is kept takes the handler of the one that would have replaced it. This covers every button of the page.

**Test.** `test_the_skip_button_acts_on_the_message_that_it_names_now`, in Chromium.

**Cost.** A refresh also walks the parts of the page that have not changed.
