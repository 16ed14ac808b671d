# A trimmed message was answered again

**How it showed.** An independent test of turns and adapters found it. After a trim of 600 turns, 39 of 60 repeated ids ran the handler (`a-trimmed-message-is-answered-again`).

**Cause.** The archives of ids are checkpoints, and went with the trim.

**Fix.** A trim first merges them into one `ids` record. That holds the latest 87,000, so a conversation that is trimmed for ever stays bounded.

**Test.** `test_the_ids_of_trimmed_turns_stay_known`.
