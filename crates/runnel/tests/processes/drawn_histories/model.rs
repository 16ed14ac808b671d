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
type Lives = BTreeSet<String>;

#[derive(Default)]
pub struct Backup {
    pub channels: Channels,
    /// The archive has been damaged since this was taken or last verified, so it may be listed as complete and not restore.
    pub is_suspect: bool,
    /// It was taken from too few folders.
    pub may_be_incomplete: bool,
    pub follows_erasure: bool,
    /// [`Model::deleted`] of its run.
    deleted: Vec<Channel>,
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
    /// Each channel that the present run or its ancestors have deleted, as it was then.
    pub deleted: Vec<Channel>,
    /// The highest life that each name has had, in any run.
    highest_lives: BTreeMap<String, u64>,
    /// The same at the last restore or salvage.
    earlier_lives: BTreeMap<String, u64>,
}

fn lives(channels: &Channels) -> Lives {
    channels.values().map(|channel| channel.bodies[0].clone()).collect()
}

impl Model {
    pub fn delete(&mut self, name: &str) {
        self.deleted.extend(self.live.remove(name));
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

    /// A restore, a salvage or folders that were put back have left the cluster these channels and deletions.
    pub fn go_back(&mut self, channels: Channels, deleted: Vec<Channel>, is_new_generation: bool) {
        (self.live, self.deleted, self.ancestors, self.has_gone_back) = (channels, deleted, Vec::new(), true);
        if is_new_generation {
            self.earlier_lives.clone_from(&self.highest_lives);
        }
    }

    /// The deletions that the backups after this one have recorded.
    fn deleted_after(&self, name: &str, only_erased: bool) -> impl Iterator<Item = &Channel> {
        let later = self.backups.iter().filter(move |(it, _)| it.as_str() > name).map(|(_, it)| it);
        later.filter(move |it| it.follows_erasure || !only_erased).flat_map(|it| &it.deleted)
    }

    /// The deletions of a cluster that has got these channels from a backup.
    pub fn deleted_in_restore(&self, name: &str, found: &Channels) -> Vec<Channel> {
        let (backup, found) = (&self.backups[name], lives(found));
        let left_out = &lives(&backup.channels) - &found;
        let applied = self.deleted_after(name, false).filter(|it| left_out.contains(&it.bodies[0]));
        backup.deleted.iter().chain(applied).cloned().collect()
    }

    pub fn add_backup_of_cluster(&mut self, name: String) -> &mut Backup {
        for ancestor in &self.ancestors {
            self.backups.get_mut(ancestor).unwrap().descendants.push(name.clone());
        }
        self.ancestors.push(name.clone());
        self.add_backup(name, self.live.clone(), self.deleted.clone())
    }

    pub fn add_backup(&mut self, name: String, channels: Channels, deleted: Vec<Channel>) -> &mut Backup {
        self.backups.entry(name).or_insert(Backup { channels, deleted, ..Backup::default() })
    }

    /// An erasure has succeeded.
    pub fn erase(&mut self) {
        for backup in self.backups.values_mut() {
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
        for (key, channel) in backup.channels.iter().filter(|(key, _)| !found.contains_key(*key)) {
            let is_it = |dead: &Channel| {
                dead.bodies.starts_with(&channel.bodies) && dead.is_suspended >= channel.is_suspended
            };
            assert!(
                self.deleted_after(name, undelete).any(is_it),
                "{name} lacks {key}, which nobody has removed"
            );
        }
    }
}
