# `runnel tail` only watches

**The problem.** `runnel tail` attached and committed. An operator who used it to look at a live conversation displaced the agent, and
the messages that it printed were never handled. People expect a command of that name to be harmless.

**The choice.** `tail` makes one `read` to find its start, and then follows with `goes_on`. Neither call counts as activity, so watching does
not even put off a TTL. The old behaviour is `runnel consume`.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Where it starts | Ten messages before the end, as Unix's `tail` does | A group's committed position shows nothing while the agent keeps up, and a topic may have no groups. |
| A channel that does not exist | It asks again every 200 ms | A follow can't wait for a channel to be created, and an attach, which can, is what must be avoided. |
| A deletion or an expiry | It says so, and waits for the name's next life | Ending would make it useless for a conversation that comes and goes. |

These options were reasoned about, and not measured. A life that begins and ends between two polls is not seen.
