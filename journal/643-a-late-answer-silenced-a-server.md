# A Python server whose `extend` was answered late was taken for frozen

**How it showed.** By reading. If the answer to an `extend` is held up for a deadline and the connection survives, the broker counts a freeze. No `Open` and no late `extend` follows, so nothing takes it back.

**Cause.** The worker awaited each answer before it made the next call. So it broke the promise of `keeps_alive`, and was silent.

**Fix.** It extends four times in a deadline whatever the answers do, as TypeScript does. [641](641-an-open-left-before-the-freeze-was-noticed.md) relies on that too.

**Test.** `test_a_server_of_turns_extends_while_answers_are_held_up_and_not_after_a_freeze`.

**Cost.** During an outage, each turn has one waiting call for each second of the client's timeout, where it had one in all.
