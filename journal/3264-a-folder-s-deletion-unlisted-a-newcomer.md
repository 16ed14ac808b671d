# A folder's deletion unlisted a new conversation

**Found by** an independent test of the libraries and adapters.

**How it showed.** A conversation that began during `delete_all` was answered, and was in no list.

**Cause.** The deletion listed the channels first, and deleted the index last, with the new entry.

**Fix.** It then lists whatever the folder has. Deleting the index first would let the doomed conversations' workers write their names back.

**Cost.** One more listing of every shard. A token that may not read, or a full disk, skips it.

**Test.** `test_a_conversation_that_begins_during_its_folder_s_deletion_is_listed`.
