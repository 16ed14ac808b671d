# 1024. A deletion made a read of turns fail with `NOT_HELD`

**How it showed.** A tester of the clients found it by reading. If a conversation was deleted and sent to between a `read`'s follow and its inspect, the `read` raised `NOT_HELD`, in both languages.

**Cause.** The inspect showed a later last position, so the read followed on from a position of the deleted life. A deletion between two pages did the same. `send` and `watch` began again after that refusal, and `read` did not.

**Fix.** `read` begins again too, and gives the conversation as it is then.

**Test.** `test_a_read_that_a_deletion_overtakes_gives_the_new_conversation`, and its twin in TypeScript.

**Cost.** None.
