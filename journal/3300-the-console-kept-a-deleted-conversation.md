# The console kept showing a deleted conversation

**How it showed.** `test_a_conversation_is_shown_as_its_turns` failed once in CI. After a deletion the page showed the
conversation's last ten turns, and went on showing them.

**Cause.** The page asks for the channel and then for its turns, and does not ask for finished turns again until the
channel changes. The node repeats an answer for a second. So the turns could be older than the channel's state under
which the page kept them. A turn that began and ended within that second was missed in the same way, as was a trim.
Messages are kept by their generation, and had the same fault across a salvage.

**Fix.** What is kept under a state must have been read after that state. The page puts the state into its request, and
the node shares answers by the whole URI. Browsers that have seen the same still share one call. The state "absent" can
recur, so for it the page reads nothing.

**Not chosen.** Reading the turns every second is simpler. But an idle conversation's turns may be megabytes in a bucket,
and the deleted words would still come back for a second.

**The same kind elsewhere,** found by reading:

- The page kept the messages and turns of a deleted topic beside its error, and the turns of a conversation that had
  lost its start to the topic's history. It now removes them.
- In the browser's module, `loadEarlier` could put turns back that a trim had removed while they were on their way,
  until the next connection. It now reads again after a snapshot that may stand for a trim. A deletion was safe, since
  it changes the first cursor. The example chat keeps no turns of its own.

**Tests.** In `test_console_turns.py`: `test_an_answer_that_the_node_shares_hides_no_later_change`,
`test_who_has_seen_a_change_shares_no_answer_from_before_it` and `test_a_deleted_topic_s_words_are_no_longer_shown`.
In `turns.test.ts`: "a page does not show earlier turns that were trimmed on their way".
