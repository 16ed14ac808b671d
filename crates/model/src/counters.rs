//! What a node counts. Operators read these, and the simulator fails if one of them never moves.

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Counts since the node started.
        #[derive(Clone, Debug, Default)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
            /// What calls have left for a checkpoint beyond what a send does, in sends. Not shown.
            pub bulk: u64,
            /// The calls applied that have made no further record unsaved, as most of a stream's do. Not shown.
            pub cheap_calls: u64,
        }

        impl Counters {
            pub fn add(&mut self, other: &Counters) {
                $(self.$name += other.$name;)*
                self.bulk += other.bulk;
                self.cheap_calls += other.cheap_calls;
            }

            /// Each counter with its name.
            pub fn named(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($name), self.$name),)*]
            }
        }
    };
}

counters! {
    /// Messages acknowledged, on the leader.
    sends,
    /// Lives begun, on the leader.
    births,
    /// Channels that have expired or been deleted, on the leader. An expiry is counted a little late.
    deaths,
    /// Commits acknowledged, on the leader.
    commits,
    committed_messages,
    /// Messages pushed straight from the entry that carried them.
    live_deliveries,
    /// Handles that leaders have bound.
    binds,
    /// Sends that leaders have logged as rows.
    rows,
    /// Messages pushed after waiting.
    backlog_deliveries,
    /// Those of them that were still in memory.
    kept_deliveries,
    /// Reads that the disk was spared, because nobody awaited them any more or it was too late.
    cancelled_reads,
    /// Reads, listings and follows that were refused because the disk could not do them within their timeouts.
    late_reads,
    /// Suspensions, on the leader.
    suspensions,
    /// `fail` calls, on the leader.
    failures,
    /// Holds ended by a newer attach.
    displacements,
    /// Holds that a client was asked to reattach first, because their channels had news.
    holds_named,
    /// Idle holds that a client was asked to reattach in the background.
    idle_holds_invited,
    /// Channels offered to members of pools.
    offers,
    /// Offers that a member had no room for, or that were taken back from one that was silent.
    offers_withdrawn,
    /// Channels lent, on the leader.
    loans,
    /// Loans recalled at their deadlines.
    overruns,
    /// Loans ended because their workers had died.
    abandoned_loans,
    /// Sweeps of the index that a pool has begun, for channels that were not in memory.
    sweeps,
    /// Sweeps of a whole topic that have ended, after a change of its settings.
    recounts,
    /// Messages moved to the bucket, on the leader.
    cold_messages,
    /// What those take there.
    cold_bytes,
    /// Reads that needed the bucket.
    cold_reads,
    /// Those of them that have failed, and packs that could not be written.
    cold_failures,
    /// Retries that were recognised and answered with their first outcome.
    repeats,
    /// Calls refused for overload or a full disk.
    shed,
    /// Sends that found their channel expired but still stored, and began its next life.
    sends_meeting_expiry,
    /// Answers held back until an earlier leader's lease was surely over.
    fenced_answers,
    /// Deliveries put off because the leader could not be sure that it still led.
    unleased_deliveries,
    /// Sessions that were away too long.
    sessions_forgotten,
    /// Entries appended.
    entries,
    /// Calls applied, on every replica.
    calls_applied,
    /// Entries replaced by those of a later leader.
    entries_overwritten,
    /// Times that a stuck replica's entries were written again, so as not to pin the log.
    entries_carried,
    /// Entries read back from disk for a replica that lags.
    entries_fetched,
    /// Blocks of old entries' places that were read back for such a follower.
    archive_blocks_read,
    /// Terms in which a replica of this node became the leader, other than by a handover.
    elections,
    /// Leaderships offered to another replica.
    handovers,
    /// Times that this node, as the controller, has placed leaders anew by their load.
    rebalances,
    /// Leaderships lost with entries in flight.
    deposed_in_flight,
    /// Changes of a shard's members, on the leader.
    member_changes,
    /// Splits that a replica has applied.
splits,
/// Shards received whole.
    transfers,
    /// Replicas deleted because their shards have moved away.
    replicas_deleted,
    /// Replicas given up because damage was found in them.
    damaged_replicas,
    /// Outdated copies of shards that were discarded to make room for a transfer.
    copies_discarded,
    /// Appends that a candidate has taken from a log-only replica.
    log_offers_taken,
    /// Looks at the timers: 40 a second, or 10 while the node is quiet.
    ticks,
    /// Ticks at which too few witnesses had recorded this node's writes.
    unwitnessed_ticks,
    /// Times that this node's wall clock has leapt away from the cluster's time.
    clock_leaps,
    /// Records looked up in the index.
    loads,
    /// Records dropped from the channel tables.
    evictions,
    /// Checkpoints made durable.
    checkpoints,
}
