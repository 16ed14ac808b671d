# A node that heard no witness excused the one that fell silent first

**How it showed.** In a seed with lasting faults, node 1 heard neither of its witnesses for 15 s. Node 2 then came back, node 3 was half cut off, and node 1 confirmed no
writes until node 3 returned. It had a witness that worked.

**Cause.** The last answers of the two were a heartbeat apart, so for that long just half of the witnesses were absent, and the node pledged to excuse node 2. The pledge
stayed when node 3 became absent too. Node 3 recorded it, and its first heartbeat granted the excuse just before node 2 was heard.

**Fix.** A node makes and keeps a pledge only while the other witnesses are present. To drop a pledge is always safe, since nothing relies on it before it is granted.

**Test.** `a_node_that_stops_hearing_both_witnesses_a_moment_apart_excuses_neither`.

**Cost.** None.
