# Behind a relay, a death in the middle of a frame cost no attempt

**How it showed.** It was known from [432](432-a-death-behind-a-relay.md). A message that kills its worker during a large send would never have been parked.

**Cause.** The relay's `hung_up` cannot follow half a frame.

**Fix.** The first relay gives each connection a random `relay_id`. If the client closes in a frame, the relay makes a second connection whose `Hello` names that id, and keeps the first open until it is answered.
The id stands in for the client's access token, which may have expired. A second relay still checked the token, until [750](750-a-report-behind-two-relays.md).

To pad the frame could have stored a damaged message. To pass on only whole frames would have made the relay buffer megabytes for each client.

**Test.** `relays::a_relay_tells_the_leader_that_a_worker_has_hung_up_in_the_middle_of_a_frame`, with the mutant `death-in-a-frame-is-not-counted`.

**Cost.** Two optional fields, which only relays set, and one more connection for each such death.
