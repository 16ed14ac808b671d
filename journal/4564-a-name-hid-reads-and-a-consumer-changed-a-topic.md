# A name hid reads, and a consumer changed a topic

**Found by** a review and an independent test: `a-client-s-name-hides-its-reads` and `a-consumer-s-token-changes-a-topic`.

**The name.** A node's HTTP server reports its own callers, so leaders leave out its clients' reads, and knew those clients by their names.
Requiring a node's certificate would have left the known issue. Logging every such read would flood the log with ordinary users' channels. Going by address fails behind relays, and on a node's own machine.
Each process now draws a secret, which its clients have in their names. It shows its peers only the hash, in its greeting. Whoever has a node's key can still pose as a member, and is then sent the log itself.
While two builds run, each logs the other's HTTP reads.

**The topic.** A server of turns was allowed to set `holds_turns`, for topics of early releases. That hides headers from other subjects and refuses their closes, so it now needs `admin`.
Allowing it only where a topic and its `.output` both exist would have been a guess. Since an unmarked topic shows private records to readers, `Turns.open` is refused if it may not mark one.

**Tests.** `no_name_hides_a_read`, which was expected to fail, and `a_made_up_secret_hides_no_read`. `only_an_administrator_marks_a_topic_as_one_of_turns` replaces the test of the exception.
