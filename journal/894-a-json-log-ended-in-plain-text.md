# A JSON log ended in plain text

**How it showed.** A tester of the operator's tools saw that with `--log-format json` the error with which a node ends was not JSON. A collector would drop the line that matters most.

**Cause.** That line, like a panic's, bypasses the logger so that no filter can hide it.

**Fix.** It is written as an object when the log is. Errors in the settings come before the format is known, and stay text. It cost nothing.

**Test.** `the_error_with_which_a_node_ends_is_in_the_format_of_its_log`, with the mutant `cli-last-words-are-text`.
