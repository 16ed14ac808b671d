# The console suspended a folder's index

**How it showed.** A test of the console in a real browser found it. A search for `ada` gave `ada/.conversations` first. Suspending it succeeded, and her chats went on.

**Cause.** The console took an index for a conversation.

**Fix.** A search finds an index only by its whole name, and suspending one gets 409.

**Test.** `test_a_folder_s_index_is_no_conversation_and_a_wait_is_no_suspension`, in Chromium.
