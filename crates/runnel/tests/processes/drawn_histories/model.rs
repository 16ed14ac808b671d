//! What the operator has been promised about each backup. It knows nothing of processes or files.

use std::collections::{BTreeMap, BTreeSet};

use runnel_client::Position;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Channel {
    /// Each has its position before it. No body is sent twice, so the first stands for the channel's life.
    pub bodies: Vec<String>,
    pub is_suspended: bool,
}

pub type Channels = BTreeMap<String, Channel>;

#[derive(Default)]
pub struct Backup {
    pub channels: Channels,
    /// The archive has been damaged since this was taken or last verified, so it may be listed as complete and not restore.
    pub is_suspect: bool,
    /// It was taken from too few folders.
    pub may_be_incomplete: bool,
    /// The names that later erasures have been given.
    erased: BTreeSet<String>,
}

#[derive(Default)]
pub struct Model {
    pub live: Channels,
    pub backups: BTreeMap<String, Backup>,
    /// The backups of the running cluster since it last went back.
    pub ancestors: Vec<String>,
    pub has_damage: bool,
    /// The highest life that each name has had, in any run.
    highest_lives: BTreeMap<String, u64>,
    /// The same at the last restore or salvage.
    earlier_lives: BTreeMap<String, u64>,
}

impl Model {
    pub fn highest_life(&self) -> u64 {
        self.highest_lives.values().copied().max().unwrap_or(0)
    }

    pub fn send(&mut self, name: &str, position: Position, body: &str) {
        let is_higher = self.earlier_lives.get(name).is_none_or(|&life| life < position.life);
        assert!(
            self.live.contains_key(name) || is_higher,
            "{name} has got the life of an earlier generation"
        );
        let highest = self.highest_lives.entry(name.into()).or_default();
        *highest = position.life.max(*highest);
        self.live.entry(name.into()).or_default().bodies.push(format!("{position} {body}"));
    }

    /// A restore, a salvage or folders that were put back have left the cluster these channels.
    pub fn go_back(&mut self, channels: Channels, is_new_generation: bool) {
        (self.live, self.ancestors) = (channels, Vec::new());
        if is_new_generation {
            self.earlier_lives.clone_from(&self.highest_lives);
        }
    }

    pub fn add_backup_of_cluster(&mut self, name: String) -> &mut Backup {
        self.ancestors.push(name.clone());
        self.add_backup(name, self.live.clone())
    }

    pub fn add_backup(&mut self, name: String, channels: Channels) -> &mut Backup {
        self.backups.entry(name).or_insert(Backup { channels, ..Backup::default() })
    }

    /// An erasure has taken the backup `own`, and has named this channel.
    pub fn erase(&mut self, own: &str, channel: &str) {
        for (_, backup) in self.backups.iter_mut().filter(|(name, _)| *name != own) {
            backup.erased.insert(channel.into());
        }
    }

    pub fn damage(&mut self) {
        self.has_damage = true;
        for backup in self.backups.values_mut() {
            backup.is_suspect = true;
        }
    }

    /// Checks what a restore has given.
    pub fn check(&self, name: &str, found: &Channels) {
        let Backup { channels, erased, .. } = &self.backups[name];
        let mut expected = channels.clone();
        expected.retain(|channel, _| !erased.contains(channel));
        assert_eq!(*found, expected, "{name} has not given exactly its channels, less the erased ones");
    }
}
