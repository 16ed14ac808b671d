# An idle connection made a rightful machine stop as replaced

**How it showed.** A tester of the operator's tools found it by reading. A machine with the file `replaced` calls its own address before it rebuilds ([909](909-a-replaced-machine-calls-itself.md)).
If a connection that said nothing was ahead of that call, the call timed out, and the node ended with status 5.

**Cause.** A node without a broker answered one caller at a time, and waited as long for each as its own call waits for the answer.

**Fix.** It answers up to 64 callers at once, each on a thread. That also keeps idle connections from delaying a node that looks for its cluster.

**Cost.** A few threads, for a second at most. Without TLS, more idle connections than that can still stop such a machine. It loses nothing, and asks again at its next start.

**Test.** `founding::tests::idle_connections_do_not_keep_a_node_from_hearing_its_own_call`, with the mutant `idle-caller-hides-a-node-from-itself`.
