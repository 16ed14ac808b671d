# Half an emoji failed every later turn

**How it showed.** An independent test of turns and adapters found it. After one such message, no turn of that conversation was answered (`half-an-emoji-fails-every-later-turn`).

**Cause.** The history went to the model's client as it was, and UTF-8 has no such halves.

**Fix.** Both adapters give a model U+FFFD in their place.

**Test.** `test_half_an_emoji_fails_no_turn`.
