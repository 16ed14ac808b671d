# Old sends are refused in an overload

**How it showed.** Three nodes got about twice what they can carry for 10 s. Sends of the first seconds waited for up to 11 s in the client, since `Pressure` refused only new ones.

**The rule.** Under pressure, each `slow_down` also refuses the sends that have waited 1.5 s for that node. That takes the channel's later sends with it, by the same path as a deadline.
Only a serving node says `slow_down`, so a failover refuses nothing. A burst and a writer are still never refused.

| Option | Why not |
|---|---|
| A timer for each waiting send | It cannot tell an overload from a failover. |
| The time at which a send entered the throttle | That begins again when the node refuses the send. Ids rise with time, so `Pressure` notes the newest at each `slow_down`. |
| Find the pressure sooner | Its 2 s are what tells a burst from an overload. |

Three nodes had one core each, development builds, and under 0.1 stolen cores. No run had a violation.

| Offered in the overload | Longest wait of a delivered message | Until a send was stored |
|---|---|---|
| 912,000 a second, before | At least 8.4 s, which was one second's median | |
| 912,000 | 2.83 s | Under 3.0 s |
| 730,000 | 2.47 s | Under 2.6 s |
| 730,000, while the machine ran many builds | **4.26 s** | Not measured |

**A wrong measure.** The case took the longest wait from seconds without a refusal, and passed before the change too once every overloaded second had one. The report now has `delivered_max_ms`.

**Not bounded.** A send that has left the client waits for its answer, and one that a shard refuses without any `slow_down` is repeated until its deadline. The simulator has no `slow_down`,
so only the client's own tests cover this rule.
