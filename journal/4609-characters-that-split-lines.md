# 4609. Characters that split lines stopped a standby and a sink

**Found by** an independent test. A message of U+2028 could not be imported, and one such character in an id broke a sink's lines in Node.js 24.

**Cause.** The import measured the export's escapes, and the feed had none.

**Fix.** `to_line` writes both, and an import undoes its escapes. That is one more pass over each line.

**Test.** `test_the_largest_message_of_escaped_characters_comes_through`, and `test_no_event_has_a_character_that_splits_a_line`.
