# Through a load balancer, status called a living node unreachable while another was frozen

**How it showed.** A tester who [attacked](822-an-attack-on-missed-restores.md) the fix of [712](712-status-through-a-slow-balancer.md) froze one of three nodes behind a balancer that checks nobody's health.
6 of 120 reports called a second node unreachable. On a slow path, half said that no node answers.

| Cause | Fix |
|---|---|
| Each of six attempts at a relay needed two connections in a row to reach a living node. | Once one attempt has found the member, the others need one connection. There are up to 16, within the same deadline and 250 ms apart. At 500 ms apart, 1 of 160 reports was still wrong. |
| Without a description, status asked each server on one connection. | After 500 ms without an answer, it asks on four more. |

A balancer that picks at random can still give every attempt to the frozen node.

**Cost.** Up to 16 connections to the servers for a node that none can reach. A report that no node answers comes 500 ms later if a server is frozen.

**Tests.** `relays::a_node_is_asked_through_a_balancer_that_gives_every_other_connection_to_a_frozen_one`, with the mutant `relayed-question-needs-two-picks`, and the case `status-beside-a-frozen-node`.
`relays::status_finds_a_node_although_the_balancer_chooses_a_frozen_one_at_first` shows the second cause, with the mutant `status-asks-a-balancer-once`.
