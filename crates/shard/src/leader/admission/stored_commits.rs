//! Commits of positions that a restore or a salvage may have given out twice.

use runnel_proto::{Code, Error, Position};

use super::target::Target;
use crate::leader::context::LeaderContext;

/// Refuses a commit that would pass over other messages than those which its caller saw in `generation`.
///
/// The leader can decide that alone. A message that it has applied keeps its generation, and any later one is of the present.
pub fn check_commit(
    Target { key, group }: Target,
    position: Position,
    generation: u64,
    cx: &mut LeaderContext,
) -> Result<(), Error> {
    if generation == cx.state.summary.generation_shown(position.life) {
        return Ok(());
    }
    // Pinning has the record loaded for the client's next try.
    let slot = cx.state.table.pin(key);
    let is_known = cx.state.table.is_loaded(slot) && cx.state.summary.term == cx.term.number();
    let is_safe = is_known.then(|| {
        let record = cx.state.record(slot);
        let changes_nothing = !record.exists()
            || record.cursor(group).is_some_and(|it| position <= record.position(it.committed));
        changes_nothing || cx.state.summary.has_kept(&record, position, generation)
    });
    cx.state.table.unpin(slot);
    match is_safe {
        Some(true) => Ok(()),
        Some(false) => Err(Error::new(
            Code::NotHeld,
            "the cluster has been restored or salvaged, and that position may now be another message's; commit what the \
             hold delivers, or name the position's generation",
        )),
        None => {
            Err(Error::new(Code::Overloaded, "the channel's record is being loaded; send the commit again"))
        }
    }
}
