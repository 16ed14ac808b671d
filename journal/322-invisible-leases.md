# 322. Invisible leases

**How it showed.** A token that could only consume took 670,000 leases on names that did not exist, in a topic with `max_channels` of 1,000, and filled the disks. The names were
not counted or listed, and could not be deleted (`invisible-leases`).

**Cause.** A lease belongs to no connection or session, so none of their limits bounds it, and only a channel or a suspension put a name in use.

**Fix.** A lease puts a name in use too. It is refused with `TOO_MANY_CHANNELS` on a new name in a full topic. A channel can expire under a lease without any write, so the census counts each
name until its channel, suspensions and leases will all have ended, and keeps a separate count for deaths. `delete` ends no lease, as [the attack](500-the-attack-on-limits-and-clocks.md) explains.

**The other calls that make a record.** Sends, appends and suspensions were counted already, and a `resume` stores nothing for an unused name. An attach was bounded only for each connection, and its
record lasts as long as its session. A hold must not count as a channel, since holders wait on names before their first send and after they expire. So the census counts each session's holds apart, and a shard refuses an attach to an unused
name once it has twice `max_channels` holds for each group, and at least 2,048. `max_channels_bounds_the_holds_on_names_that_have_no_channel` shows that, with the mutant `channel-attach-ignores-max-channels`.

**Tests.** `a_leased_name_counts_towards_max_channels_until_an_attach_displaces_the_lease`, with the mutant `stream-lease-ignores-max-channels`, and
`a_lease_that_outlasts_its_channel_is_counted_once_until_it_lapses`. The simulator's audit of the census and its listing of every name now cover leases.

**Cost.** A write to a channel with nothing unread updates two counts where it updated one. The census in a shard's summary has changed its meaning, so this needs a new disk version.
