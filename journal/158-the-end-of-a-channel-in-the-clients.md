# The end of a channel, in the clients

**The problem.** The broker sends `Finished` behind a closed channel's last message, and again after each `reattach`. All three clients ignored it, so a
loop over a closed channel waited for ever. An application must hear of the end once, never early, and still be able to commit.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| What the end is | An event of a hold that goes on | Losing the hold would refuse the last commit, and a `fail` of the last message. |
| Where it waits | Beside the buffer, by position, and dropped with it | A flag that outlived a restart would come ahead of the messages that were dropped. |
| How often | Once in a round | Once for each `reattach` would show failovers. Once in a life would leave the loop after a `fail` without an end. |
| `next` after the end | It waits | An error that stayed would hide what is handed back, and the name's next life. |
| A loan's loop | It ends too | A handler that commits only when it has seen the whole answer would wait for its deadline. |
| Closing what does not exist | The libraries make it, closed and empty. The command refuses. | An answer with no words must still end its reader's loop. At a terminal it is more likely a typo. |
| Follows in Python and TypeScript | Outside `awaited`, and with a bound of their own, as in Rust | One that waits 30 s would stop its shard's calls 65,535 numbers later. |

These were reasoned, not measured against each other. Rust's idle hold stays at 64 bytes: the end lives in the part that only an active hold has.

**What it leaves out.** A deletion drops an end that has not been taken, as it does messages. The loop then waits for the next life.

**What was found.** The TypeScript client had stopped compiling when the wire gained `append`, `follow` and `lease`: its table of answers must
name every kind of call. Its recorder and Python's would have written a lease's `suspend` down as an operator's.
