# A retried edit was no edit

**How it showed.** An independent test of turns and adapters found it. The model was given both a message and its correction (`a-retried-edit-is-no-edit`).

**Cause.** `chat.send(content, id)` dropped the parent that the message with that id had named.

**Fix.** A page remembers each id's parent, also through a reload.

**Test.** "an edit that is sent again stays an edit".
