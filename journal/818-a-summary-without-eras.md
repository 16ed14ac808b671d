# A forged summary could make a transfer's receiver panic

**How it showed.** The property test `no_chunk_harms_the_receiver` drew a change that turned a topic's eras into an unknown field. The receiver panicked with "a topic has an era". Only a node can send such a chunk.

**Cause.** The check for a topic without eras compared it with an empty value, which misses one that has any other field.

**Fix.** It counts the eras. 120,000 more drawn changes then passed.

**Test.** `no_byte_of_a_summary_harms_the_receiver`. It cost nothing.
