# A double click discarded two messages

**How it showed.** A test of the example chat in a real browser found it. Both failed messages were gone.

**Cause.** The second message had moved under the pointer.

**Fix.** No button of the example's conversation takes the second click of a double click.

**Test.** `test_a_double_click_discards_one_message`, in Chromium.
