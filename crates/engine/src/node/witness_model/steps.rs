//! What can happen, and the phrases of which histories are made.

use Step::*;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// A round of heartbeats and syncs, between the node and those that it reaches.
    Talk,
    /// One round, in which only the node syncs.
    Whisper,
    /// Changes whom it reaches.
    Cut,
    /// It reaches those that it takes for its witnesses, and no others.
    Mend,
    /// It reaches just enough of those to write.
    Narrow,
    /// It reaches those that know of no later mark and no later description than it has.
    Evade,
    /// It reaches just the witnesses that the latest copy with an excuse can start without.
    Neglected,
    /// So much time passes that the witnesses which it does not hear from next are absent.
    Wait,
    /// It takes the next step in excusing witnesses, or in recalling the excuse.
    Excuse,
    /// Its disk syncs, and nobody hears.
    Sync,
    /// A heartbeat is sent and held up.
    Delay,
    /// One that was held up arrives, perhaps again.
    Deliver,
    Write,
    /// Some description reaches the node.
    Tell,
    /// The newest does.
    Update,
    /// The node's reaches some of the others.
    Spread,
    /// The node's heartbeat reaches the control group.
    Report,
    Review,
    /// An operator drains one of its witnesses, or calls a drain off.
    Drain,
    /// As many as can be are drained, and nobody else.
    DrainAll,
    /// The control group takes it for dead.
    GiveUp,
    Restart,
    RestartOthers,
    Wipe,
    /// To any state that any of its disks has had.
    RollBack,
    /// To the state before the present one.
    Undo,
    /// To one that lacks a witnessed write, and mostly the one with the highest mark.
    Betray,
    /// To one that has been granted an excuse, and it reaches the witnesses that this one relies on.
    Exploit,
    /// It gets back the disk that it had before that.
    Return,
    /// From now on an empty disk hears of no leader when it starts.
    LoseLeaders,
    /// The node hears of leaders, and so does each disk that starts from now on.
    FindLeaders,
    /// A witness gets an empty disk, which begins no run, and hears from the node if that serves.
    EmptyWitness,
    /// The witnesses that it reaches and has not excused boot without their volumes, and begin no runs.
    Unmount,
    /// Each witness that lacks its volume gets it back.
    Remount,
}

/// Single steps at random would seldom get far. Any step of a phrase may be left out, or follow a stray one.
pub const PHRASES: [&[Step]; 16] = [
    &[Mend, Talk, Talk, Talk, Narrow, Write, Talk, Talk],
    &[Betray, Update, Evade, Talk, Return, Betray, Evade, Talk, Return],
    &[Evade, Talk, Narrow, Talk, Talk, Write, Talk, Talk, Write, Talk, Talk],
    &[Update, Mend, Spread, Talk, Talk, Talk, Talk, Report, Review, Review],
    &[Update, Evade, Talk, Talk, Talk, Talk, Report, Review, Review, Update],
    &[Drain, Report, Review, Review, Update, Mend, Talk, Talk, Talk, Report, Review],
    &[GiveUp, Drain, GiveUp, Drain, GiveUp, GiveUp],
    &[Restart, Mend, Whisper, Whisper, RestartOthers, Restart, Whisper, RestartOthers],
    &[Restart, Mend, Whisper, Drain, Review, Update, Sync, RestartOthers, Undo, Undo],
    &[Wipe, Evade, Talk, Talk, Talk, Narrow, Write, Talk, Talk],
    &[Wipe, Update, Evade, Whisper, Narrow, Talk, Delay, Delay],
    &[Wipe, Evade, Talk, Talk, Talk, Talk, Deliver, Deliver, Sync, Undo, Evade],
    &[RollBack, Evade, Talk, Talk],
    &[RollBack, Update, Evade, Talk, Talk],
    &[Betray, Tell, Evade, Talk, Return],
    &[Cut, Delay, Talk, Deliver, Deliver],
];

/// Phrases in which the node excuses half of its witnesses, and a copy from that time comes back later.
pub const EXCUSING: [&[Step]; 14] = [
    &[
        Mend, Talk, Talk, Talk, Talk, Excuse, Talk, Excuse, Narrow, Wait, Talk, Excuse, Sync, Talk, Excuse,
        Sync,
    ],
    &[Neglected, Talk, Talk, Excuse, Talk, Excuse, Write, Talk, Talk, Exploit, Talk, Return],
    &[
        Mend, Talk, Talk, Talk, Talk, Narrow, Wait, Talk, Excuse, Sync, Excuse, Sync, Undo, Undo, Mend,
        Whisper,
    ],
    &[Mend, Talk, Excuse, Sync, Talk, Excuse, Sync],
    &[Neglected, Talk, Talk, Excuse, Sync, Restart, Mend, Whisper, RestartOthers],
    &[Exploit, Talk, Talk, Talk, Write, Talk, Talk],
    &[Exploit, Whisper, Undo, Undo, Mend, Whisper, RestartOthers],
    &[Wipe, Mend, Whisper, RestartOthers, Neglected, Talk, Talk, Write, Talk, Talk, Exploit, Talk, Return],
    &[Exploit, Whisper, Wipe, Mend, Talk, Talk, Talk, Neglected, Write, Talk, Talk, Exploit, Talk, Return],
    &[Neglected, Wait, Talk, Excuse, Sync, Talk, Excuse, Sync, Write, Talk, Talk],
    PHRASES[1],
    PHRASES[3],
    PHRASES[5],
    PHRASES[6],
];

/// Phrases to add to the others, in which empty disks wait for leaders.
pub const LEADERLESS: [&[Step]; 4] = [
    &[LoseLeaders, Wipe, Mend, Talk, Talk, RollBack, Evade, Talk, Talk],
    &[LoseLeaders, Wipe, Evade, Talk, Delay, Talk, FindLeaders, Talk, Talk, Write, Talk, Talk],
    &[Mend, Talk, Talk, Write, Talk, Talk, EmptyWitness, Betray, Evade, Talk, Talk, Return],
    &[FindLeaders, Mend, Talk, Talk, Talk, EmptyWitness],
];

/// Phrases to add to the others, in which witnesses run for a while on empty folders.
pub const UNMOUNTED: [&[Step]; 4] = [
    &[
        Mend, Unmount, Talk, Talk, Excuse, Talk, Talk, Excuse, Neglected, Write, Talk, Talk, Remount,
        Exploit, Talk, Return,
    ],
    &[Narrow, Unmount, Talk, Write, Talk, Talk, Remount, Betray, Evade, Talk, Return],
    &[Narrow, Unmount, Mend, Talk, Restart, Whisper, Whisper, Narrow, Talk, Talk, Write, Talk, Remount],
    &[Remount],
];

const WORK: &[Step] = &[Evade, Talk, Talk, Talk, Talk, Write, Talk, Talk];

/// A dead node returns with an early disk, to witnesses who know nothing of its later one. Then it gets that.
pub const RETURN_FROM_THE_DEAD: &[&[Step]] = &[
    WORK,
    &[Restart],
    WORK,
    &[Restart],
    WORK,
    &[GiveUp; 4],
    &[DrainAll],
    &[GiveUp; 8],
    &[Betray, Update, Spread, Spread, Evade, Talk, Talk, Talk, Talk, Report, Review, Review, Review, Update],
    WORK,
    &[Return, Update, Evade, Talk, Talk, Talk, Talk],
];

/// An empty disk hears late of a former one and leaps past it. A copy from before the leap then works on.
pub const LEAP: &[&[Step]] = &[
    &[Drain, Wipe, Update, Mend, Whisper, Delay, Delay, Delay, Delay],
    &[Wipe, Evade, Talk, Talk, Talk, Talk, Deliver, Deliver, Mend, Talk, Undo],
    WORK,
    &[Betray, Evade, Talk, Talk, Talk],
];
