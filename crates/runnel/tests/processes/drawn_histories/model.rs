//! What the operator has been promised about each backup. It knows nothing of processes or files.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Channel {
    /// No body is sent twice, so the first stands for the channel's life.
    pub bodies: Vec<String>,
    pub is_suspended: bool,
}

pub type Channels = BTreeMap<String, Channel>;
type Lives = BTreeSet<String>;

#[derive(Default)]
pub struct Backup {
    pub channels: Channels,
    /// The archive has been damaged since this was taken or last verified, so it may be listed as complete and not restore.
    pub is_suspect: bool,
    /// What an erasure has promised never to bring back.
    erased: Lives,
    /// The later backups between which and this one the cluster has lost nothing.
    descendants: Vec<String>,
}

#[derive(Default)]
pub struct Model {
    pub live: Channels,
    pub backups: BTreeMap<String, Backup>,
    /// The backups of the running cluster since it last went back.
    pub ancestors: Vec<String>,
    pub has_gone_back: bool,
    pub has_damage: bool,
    /// Each deleted channel as it was then.
    deleted: Vec<Channel>,
    /// How many of those had been deleted at the last attempt to erase.
    erasable: usize,
}

fn lives(channels: &Channels) -> Lives {
    channels.values().map(|channel| channel.bodies[0].clone()).collect()
}

impl Model {
    pub fn delete(&mut self, name: &str) {
        self.deleted.extend(self.live.remove(name));
    }

    /// A restore, a salvage or folders that were put back have left the cluster these channels.
    pub fn go_back(&mut self, channels: Channels) {
        (self.live, self.ancestors, self.has_gone_back) = (channels, Vec::new(), true);
    }

    pub fn add_backup_of_cluster(&mut self, name: String) {
        for ancestor in &self.ancestors {
            self.backups.get_mut(ancestor).unwrap().descendants.push(name.clone());
        }
        self.ancestors.push(name.clone());
        self.add_backup(name, self.live.clone());
    }

    pub fn add_backup(&mut self, name: String, channels: Channels) {
        self.backups.insert(name, Backup { channels, ..Backup::default() });
    }

    pub fn erase(&mut self, has_succeeded: bool) {
        self.erasable = self.deleted.len();
        for backup in self.backups.values_mut().filter(|_| has_succeeded) {
            backup.erased.extend(&lives(&backup.channels) - &lives(&self.live));
        }
    }

    pub fn damage(&mut self) {
        self.has_damage = true;
        for backup in self.backups.values_mut() {
            backup.is_suspect = true;
        }
    }

    /// Checks what a restore has given, while the backups `complete` were listed as such.
    pub fn check(&self, name: &str, found: &Channels, undelete: bool, complete: &[String]) {
        let backup = &self.backups[name];
        for (key, channel) in found {
            assert_eq!(Some(channel), backup.channels.get(key), "{name} has other messages in {key}");
            let life = &channel.bodies[0];
            assert!(!backup.erased.contains(life), "{name} brings back the erased channel {key}");
            for later in backup.descendants.iter().filter(|it| !undelete && complete.contains(it)) {
                let is_alive = lives(&self.backups[later].channels).contains(life);
                assert!(is_alive, "{name} brings back {key}, which {later} shows to have been deleted");
            }
        }
        let excuses = if undelete { &self.deleted[..self.erasable] } else { &self.deleted };
        for (key, channel) in backup.channels.iter().filter(|(key, _)| !found.contains_key(*key)) {
            let is_it = |dead: &Channel| {
                dead.bodies.starts_with(&channel.bodies) && dead.is_suspended >= channel.is_suspended
            };
            assert!(excuses.iter().any(is_it), "{name} lacks {key}, which nobody has removed");
        }
    }
}
