# Commits of stored positions

After a restore, a holder that committed a position from before it passed over new messages. A lease's follow from such a position did the same, which reading `View::of_lease` showed.

| Option | Verdict |
|---|---|
| Refuse every commit beyond what the hold has given | It breaks a commit of `inspect`'s last position, also where there has been no restore. |
| Have the leader remember what it has delivered | Delivered is not taken: an attach fills the client's buffer at once. A new leader knows neither. |
| Put the generation in the log's commit | It needs two new commands, and the simulator's model must learn them. |
| **The library names a generation for what the hold has not given, and the leader checks it** | No stored format changes. An ordinary commit has the same bytes as before. |

The leader can decide alone, since an applied message keeps its generation and any later one is of the present. A commit that changes nothing is never refused.
A hand-back forgets what was taken, so a hold keeps the highest such position until it has taken as much again.

The cost falls on leases, for which a client keeps nothing. Positions in Python and TypeScript, and holders' offsets over HTTP, bring their generation. A Rust lease on a channel that has outlived a restore must name it.
