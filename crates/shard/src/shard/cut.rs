//! A leader's part in the cut of a backup. The node's `backup` module has the protocol.

use runnel_proto::wire::backup_status::Cut;

use super::Shard;
use crate::context::Context;

/// Why a leader applies no entries. It goes on proposing and replicating them meanwhile.
#[derive(Default)]
pub struct ApplyPause {
    /// Other shards' leaders may not have paused yet.
    awaits_resume: bool,
    /// A checkpoint has yet to take the state as it is now.
    awaits_checkpoint: bool,
}

impl ApplyPause {
    #[inline]
    pub fn is_on(&self) -> bool {
        self.awaits_resume || self.awaits_checkpoint
    }
}

impl Shard {
    /// Where this replica's state stands, if it leads and has applied all that earlier leaders acknowledged.
    /// Only a state that has been split knows where its hashes end.
    pub fn cut(&self, described_end: u64) -> Option<Cut> {
        let (term, summary) = (self.leader.as_ref()?.term(), &self.state.summary);
        (summary.term == term).then_some(Cut {
            shard: self.shard.0,
            term,
            index: summary.index,
            is_proven: false,
            end_hash: if summary.end_hash == 0 { described_end } else { summary.end_hash.into() },
        })
    }

    /// Applies nothing more until both [`Shard::resume_applying`] and [`Shard::checkpoint_collected`] have been called.
    pub fn pause_applying(&mut self) {
        self.apply_pause = ApplyPause { awaits_resume: true, awaits_checkpoint: true };
    }

    /// Has a further entry proposed, and gives its index.
    pub fn resume_applying(&mut self, cx: &mut Context) -> u64 {
        self.apply_pause.awaits_resume = false;
        self.log_the_time(cx)
    }

    /// Has an entry proposed, if need be with only the time, and gives its index.
    pub fn log_the_time(&mut self, cx: &mut Context) -> u64 {
        if let Some(leader) = &mut self.leader {
            leader.hurry(cx.now);
        }
        self.consensus.last_index() + 1
    }

    /// Ends the pause, whatever it was waiting for.
    pub fn cancel_pause(&mut self) {
        self.apply_pause = ApplyPause::default();
    }

    /// Whether clients are waiting for a checkpoint to collect this replica's changes.
    pub fn awaits_checkpoint(&self) -> bool {
        self.apply_pause.awaits_checkpoint
    }

    /// A checkpoint has taken the changes. Says whether the replica was waiting for that, and must be advanced.
    pub fn checkpoint_collected(&mut self) -> bool {
        std::mem::take(&mut self.apply_pause.awaits_checkpoint)
    }
}
