# A full conversation refused its stop

**How it showed.** A review of the documents' caveats found it. At `max_unread_messages`, the stop of a running turn got `LIMIT_REACHED`.

**Cause.** Only a record that ended a pause had headroom.

**Fix.** So has an append that wakes and has only stops, skips and replies of up to 4 KiB each. The leader recognises those, so earlier libraries gain too. It logs that as a flag, so an earlier entry keeps its outcome.

An independent test then used that headroom up with 4,200 steps. So no limit applies while the conversation is lent, or if the record ends a pause. That lets a sender store no more than before, since workers commit useless records, which then stay.

Exempting all stops was tried and undone, since it left them without a bound. [2806](2806-stops-at-a-limit.md) has the rest.

**Cost.** One flag in the disk's and the nodes' formats.

**Test.** `effects::a_full_conversation_takes_a_stop_or_a_reply_but_no_message` and `test_a_running_turn_is_stopped_at_the_limit_on_what_is_unread`.
