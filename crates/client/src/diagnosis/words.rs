//! What a diagnosis says to people.

use std::collections::{BTreeMap, BTreeSet};

use super::causes::{Causes, Nodes};
use super::{Cause, Problem, ShardState};

/// A remedy gives the addresses or the own words of at most this many nodes. The others are only counted.
const DETAILED_NODES: usize = 4;

pub fn shard_problem(state: ShardState, shards: Vec<u32>, causes: Causes, nodes: &Nodes) -> Problem {
    let is_control = shards == [0];
    let subject = if is_control { "The control group".into() } else { capitalized(&named("shard", &shards)) };
    let (of_one, of_many) = match state {
        ShardState::Leaderless => ("has no leader", "have no leader"),
        ShardState::NotCommitting => ("commits nothing", "commit nothing"),
        ShardState::Full if is_control => ("takes no new topics or groups", ""),
        ShardState::Full => ("refuses sends", "refuse sends"),
        ShardState::NotDelivering => ("cannot deliver", "cannot deliver"),
        ShardState::Overloaded => ("refuses some sends", "refuse some sends"),
        ShardState::Slow => ("serves slowly, or on and off", "serve slowly, or on and off"),
        ShardState::Unseen => ("could not be checked", "could not be checked"),
        ShardState::Unproven | ShardState::Serving => {
            ("has yet to show that it serves", "have yet to show that they serve")
        }
    };
    let mut summary = format!("{subject} {}", if shards.len() == 1 { of_one } else { of_many });
    let known = causes.iter().filter(|(cause, _)| **cause != Cause::Unknown);
    let reasons: Vec<String> = known.map(|(&cause, ids)| reason(cause, ids)).collect();
    summary += &match (reasons.is_empty(), causes.contains_key(&Cause::Unknown)) {
        (true, _) | (_, true) if state == ShardState::Unproven => ".".into(),
        (true, _) => ", and no cause was found.".into(),
        (false, false) => format!(", because {}.", reasons.join(", and ")),
        (false, true) => format!(". {}, but that does not explain it.", capitalized(&reasons.join(", and "))),
    };
    if is_control && matches!(state, ShardState::Leaderless | ShardState::NotCommitting) {
        summary +=
            " Messages don't need it, but no topic or member can change, and nothing is moved or healed.";
    }

    let mut remedies: Vec<String> =
        causes.iter().flat_map(|(&cause, ids)| remedies(cause, ids, nodes)).collect();
    if causes.contains_key(&Cause::Down) && !causes.contains_key(&Cause::Unknown) && state < ShardState::Full
    {
        remedies.push("If a majority is lost for good, see what `runnel cluster salvage` would do.".into());
    }
    Problem { shards: Some((state, shards)), causes, summary, remedies }
}

pub fn node_problem(cause: Cause, ids: BTreeSet<u32>, nodes: &Nodes) -> Problem {
    let summary = format!("{}.", capitalized(&reason(cause, &ids)));
    let mut remedies = remedies(cause, &ids, nodes);
    if let Some(first) = ids.first().filter(|_| cause == Cause::Down) {
        remedies
            .push(format!("If a node is lost for good, remove it, as with `runnel node remove {first}`."));
    }
    Problem { shards: None, causes: [(cause, ids)].into(), summary, remedies }
}

pub fn joiner_problems(nodes: &Nodes, has_control: bool) -> Vec<Problem> {
    let mut joiners = BTreeMap::<&str, &str>::new();
    for joiner in nodes.statuses().flat_map(|status| &status.joiners) {
        // One member that passes the request on is enough, whatever the others say.
        let remedy = joiners.entry(&joiner.address).or_insert(&joiner.remedy);
        *remedy = (*remedy).min(&joiner.remedy);
    }
    joiners.retain(|address, _| nodes.cluster.members.iter().all(|member| member.address != *address));
    let problem = |(address, remedy): (&str, &str)| {
        let remedy = match remedy {
            "" if has_control => "It should be admitted within seconds. If it is not, read its log.".into(),
            "" => "Only the control group can admit it, so mend that first.".into(),
            remedy => format!("{remedy}."),
        };
        Problem {
            shards: None,
            causes: [(Cause::Joining, BTreeSet::new())].into(),
            summary: format!("The node at {address} is waiting to join."),
            remedies: vec![remedy],
        }
    };
    joiners.into_iter().map(problem).collect()
}

/// A clause, such as "nodes 2 and 3 are down".
fn reason(cause: Cause, ids: &BTreeSet<u32>) -> String {
    let (of_one, of_many) = match cause {
        Cause::Waiting => ("has started but is still waiting", "have started but are still waiting"),
        Cause::Witnesses => ("lacks disk witnesses", "lack disk witnesses"),
        Cause::Damage => ("has damaged data", "have damaged data"),
        Cause::DiskFull => ("is short of disk space", "are short of disk space"),
        Cause::SlowDisk => ("has a disk that is slow or hangs", "have disks that are slow or hang"),
        Cause::Clock => ("has no clock to believe", "have no clock to believe"),
        Cause::CatchingUp => ("is catching up", "are catching up"),
        Cause::Partition => ("is cut off from other nodes", "are cut off from other nodes"),
        Cause::SlowLinks => ("has slow links to other nodes", "have slow links to other nodes"),
        Cause::PacketLoss => ("has been losing packets", "have been losing packets"),
        Cause::Down => ("is down", "are down"),
        Cause::Overload => ("is overloaded", "are overloaded"),
        Cause::ReadsBehind => {
            ("is behind with reads from its disk", "are behind with reads from their disks")
        }
        Cause::Unreachable => ("cannot be reached from here", "cannot be reached from here"),
        Cause::Joining => ("is waiting to join", "are waiting to join"),
        Cause::Unknown => ("has an unknown fault", "have an unknown fault"),
    };
    format!("{} {}", named("node", ids), if ids.len() == 1 { of_one } else { of_many })
}

fn remedies(cause: Cause, ids: &BTreeSet<u32>, nodes: &Nodes) -> Vec<String> {
    let mut addresses: Vec<&str> = ids.iter().take(DETAILED_NODES).map(|&id| nodes.address(id)).collect();
    addresses.extend((ids.len() > DETAILED_NODES).then_some("and others"));
    let those = format!("{} ({})", named("node", ids), addresses.join(", "));
    let first = ids.first().copied().unwrap_or_default();
    let remedy = match cause {
        // Only the node knows whom it waits for, and whether vouching for it would help.
        Cause::Waiting | Cause::Witnesses | Cause::Damage | Cause::CatchingUp => {
            let own_words = |&id: &u32| match nodes.status(id).filter(|status| !status.detail.is_empty()) {
                Some(status) => format!("Node {id}: {}.", status.detail),
                None => format!("Ask node {id} with `runnel node status {}`.", nodes.address(id)),
            };
            return ids.iter().take(DETAILED_NODES).map(own_words).collect();
        }
        Cause::DiskFull => format!(
            "Grow the disk of {those}, add nodes with `runnel serve --join {}`, or free room with \
             `runnel channel delete` or `runnel topic set TOPIC --idle 1d`. A topic whose old messages nobody \
             replays can also have a shorter `--history`.",
            nodes.address(first)
        ),
        Cause::SlowDisk => {
            format!("Check the disk of {those}. To replace a node, begin with `runnel node drain {first}`.")
        }
        Cause::Clock => {
            format!("Set the clock of {those}, and check that other nodes can be reached from there.")
        }
        Cause::Partition => format!("Check the network, the firewalls and the addresses of {those}."),
        Cause::SlowLinks | Cause::PacketLoss => {
            format!(
                "Check the network of {those}. To replace a node, begin with `runnel node drain {first}`."
            )
        }
        Cause::Down => format!("Start {those} with `runnel serve`, or mend the network there."),
        Cause::Overload => format!(
            "Send less, or add nodes with `runnel serve --join {}`. Check the CPU and the disk of {those}.",
            nodes.address(first)
        ),
        Cause::ReadsBehind => format!(
            "Backlogs and replays wait for the disk of {those}, and live messages do not. This passes once they have been \
             read. If it lasts, give the nodes more memory or faster disks, or add nodes with `runnel serve --join {}`.",
            nodes.address(first)
        ),
        Cause::Unreachable => format!("Check the network from here to {those}, or ask from another machine."),
        Cause::Joining | Cause::Unknown => format!(
            "Ask again, since an election takes a second or two. If it stays so, read the log of {those}, and restart \
             one node at a time."
        ),
    };
    vec![remedy]
}

/// Such as "shard 4", "nodes 2 and 3" or "shards 1-20, 22 and 31". The ids must be in order.
fn named<'a>(noun: &str, ids: impl IntoIterator<Item = &'a u32>) -> String {
    let ids: Vec<u32> = ids.into_iter().copied().collect();
    let run_in_words = |run: &[u32]| match run {
        [first, _, .., last] => vec![format!("{first}-{last}")],
        _ => run.iter().map(u32::to_string).collect(),
    };
    let parts: Vec<String> = ids.chunk_by(|one, next| one + 1 == *next).flat_map(run_in_words).collect();
    match &parts[..] {
        [] => format!("no {noun}"),
        [only] if ids.len() == 1 => format!("{noun} {only}"),
        [only] => format!("{noun}s {only}"),
        [others @ .., last] => format!("{noun}s {} and {last}", others.join(", ")),
    }
}

fn capitalized(text: &str) -> String {
    let mut letters = text.chars();
    letters.next().map_or(String::new(), |first| first.to_uppercase().chain(letters).collect())
}
