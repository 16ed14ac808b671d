# `send --lines --json` did not print its refusal

**How it showed.** A tester of [892](892-a-command-with-an-effect-ended-as-refused.md) had the third line refused. The output had only the two `ok` lines, in `json-lines-lose-a-refusal`.

**Cause.** That fix replaced the refusal with a plain error, in order to change the exit status.

**Fix.** The refusal stays, with a note of what had been done, and the status follows the note. A partial deletion prints no `outcome`, since its one object would speak for the whole command.

**Test.** `send_ends_as_refused_only_if_it_has_stored_no_line` now reads the JSON too.
