# The settling of a later turn took the room of a parked turn's stop

**How it showed.** A tester of [1055](1055-no-room-to-settle-a-parked-turn.md) found this regression before it was released. A conversation was parked and had room for one record, and a later turn had a tentative stop.
A stop of the parked turn settled the later one first, and was then refused for good. `settling-takes-a-stop-s-room` shows that in both languages.

**Cause.** A stop settled every earlier stop, although only one that is ahead of the current turn can keep a parking from ending.

**Fix.** It settles first only in that case.

**Tests.** `test_the_settling_of_a_later_turn_does_not_take_the_room_of_a_stop` in Python, and the case, which `scripts/test` runs.
