# A split emoji broke an AG-UI stream

**How it showed.** An independent test of turns and adapters found it. The stream ended with no error (`a-split-emoji-breaks-an-ag-ui-stream`).

**Cause.** AG-UI's encoder refuses half of a surrogate pair.

**Fix.** The route uses the encoder of turns, which writes it as an escape.

**Test.** `test_a_token_may_be_half_of_an_emoji`.
