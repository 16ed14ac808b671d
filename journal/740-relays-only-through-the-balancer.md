# A client sought relays only through a load balancer

**How it showed.** In a seed with lasting faults, a client did not reach a node for 12 s, because five of six nodes were cut off from it ([596](596-seeds-and-scripts-that-were-wrong.md)). A review of failed seeds found it.

**Cause.** Relays are sought at the addresses of the connections that work. The client's one connection had come through the balancer, so each attempt had one chance in six, although that node's own address worked too.

**Fix.** If no connection is to a member's own address, a client that has found no relay in 2 s also asks the node that has answered, at its own address. It repeats that every 4 s. All three clients do so.
Taking turns between the two addresses would have halved the attempts of a client that can reach only the balancer.

**Cost.** Such a client makes one attempt in vain every 4 s for each node that it is waiting for.

**Tests.** `relays::a_client_finds_a_relay_although_most_of_a_balancer_s_nodes_are_cut_off` with the mutant `relay-only-through-the-balancer`, and
"a relay is found although the balancer leads to it only once" in Python and TypeScript.

**Still open.** A client that reaches no node at its own address cannot choose where the balancer sends it. More attempts would make a long wait rarer, but no number rules it out, and
each costs the living nodes a handshake while they elect. That was not tried. `a_client_that_reaches_only_a_balancer_finds_its_one_working_node` is expected to fail.
