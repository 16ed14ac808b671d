# The console took a wait for a suspension

**How it showed.** A test of the console in a real browser found it. A turn that waited for an approval was "Suspended", and then "Resumed." with no change.

**Cause.** A worker suspends a waiting turn's channel, and the console read only the channel.

**Fix.** A conversation's page goes by the turns that it shows, also in what it says after Resume. Lists do not read turns, so they say "Waiting or suspended".

**Test.** `test_a_folder_s_index_is_no_conversation_and_a_wait_is_no_suspension`, in Chromium.

**Left open,** until [2449](2449-the-console-resumed-a-wait-behind-ten-messages.md), was a wait behind ten messages, which is not among the turns on show. `test_a_wait_behind_ten_messages_is_no_suspension` is expected to fail.
