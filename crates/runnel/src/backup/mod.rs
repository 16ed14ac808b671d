//! `runnel backup` with its subcommands, and `runnel restore`. `docs/operate/backups.md` describes them.

mod restore;
mod take;
mod upkeep;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use clap::builder::NonEmptyStringValueParser;
use runnel_archive::format::{Manifest, Names};
use runnel_archive::{ArchiveKey, Location};
use serde_json::{Value, json};

pub use restore::{RestoreArgs, restore};
pub use take::record_erasure;

use crate::calls::Connection;
use crate::output::{note, printable};

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BackupArgs {
    #[command(subcommand)]
    upkeep: Option<upkeep::Command>,
    #[command(flatten)]
    take: take::Args,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Debug, clap::Args)]
pub struct KeyFile {
    /// A file with the key that encrypts the archive, as `openssl rand -hex 32` prints it
    #[arg(long, env = "RUNNEL_BACKUP_KEY_FILE", value_name = "FILE")]
    key_file: Option<PathBuf>,
}

impl KeyFile {
    pub fn locate(&self, archive: &Path) -> Result<Location> {
        Ok(Location {
            path: archive.into(),
            key: self.key_file.as_deref().map(ArchiveKey::read).transpose()?,
        })
    }
}

/// The channels that an erasure takes out of earlier backups.
#[derive(Clone, Debug, clap::Args)]
pub struct ErasedNames {
    /// Restores of earlier backups leave out the channels whose names start so. It ends with a separator such as `/`, and can be repeated
    #[arg(long, value_name = "PREFIX", value_parser = crate::units::parse_prefix)]
    prefix: Vec<String>,
    /// As --prefix, but it may end anywhere, so `user1` also covers `user12/chat`
    #[arg(long, value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    starts_with: Vec<String>,
    /// They leave out this channel or conversation, and all below NAME/. It can be repeated
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    channel: Vec<String>,
    /// Only in this topic, and in that of its turns' answers. Without --prefix and --channel, they leave out all of its channels. It can be repeated [default: all topics but feeds]
    #[arg(long, value_name = "TOPIC", value_parser = NonEmptyStringValueParser::new())]
    topic: Vec<String>,
}

impl ErasedNames {
    pub fn is_empty(&self) -> bool {
        [&self.prefix, &self.starts_with, &self.channel, &self.topic].iter().all(|names| names.is_empty())
    }

    pub fn require(self) -> Result<Names> {
        ensure!(
            !self.is_empty(),
            "name what restores of the earlier backups must leave out, with --prefix, --channel or --topic. An archive can't \
             tell a deleted channel from a lost one. Nothing has been erased"
        );
        if let Some(folder) = self.channel.iter().find(|it| it.ends_with('/')) {
            bail!(
                "{folder:?} is a folder, so name it with --prefix and not with --channel. Nothing has been erased"
            );
        }
        Ok(Names {
            prefixes: [self.prefix, self.starts_with].concat(),
            channels: self.channel,
            topics: self.topic,
        })
    }
}

pub fn back_up(BackupArgs { upkeep, take, connection }: BackupArgs) -> Result<ExitCode> {
    match upkeep {
        Some(command) => upkeep::run(command, &connection).map(|()| ExitCode::SUCCESS),
        None => take::run(take, &connection),
    }
}

fn taken_at(manifest: &Manifest) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(manifest.taken_at)).to_string()
}

fn to_json(name: &str, manifest: &Manifest) -> Value {
    json!({
        "backup": name,
        "cluster": format!("{:016x}", manifest.cluster.id),
        "taken_at": manifest.taken_at,
        "channels": manifest.total(|shard| shard.channels),
        "messages": manifest.total(|shard| shard.messages),
        "bytes": manifest.bytes(),
        "state": if manifest.is_complete() { "complete" } else { "incomplete" },
    })
}

fn contents(manifest: &Manifest) -> String {
    format!(
        "Cluster {:016x}, backed up at {}: {} channels and {} messages in {} shards, {}.",
        manifest.cluster.id,
        taken_at(manifest),
        manifest.total(|shard| shard.channels),
        manifest.total(|shard| shard.messages),
        manifest.shards.len(),
        ByteSize(manifest.bytes()),
    )
}

fn warn_of_gaps(manifest: &Manifest) {
    let missing = manifest.missing_shards();
    if !missing.is_empty() {
        note!(
            "warning: no folder had {}. All of their channels are MISSING.",
            name_shards(&missing, manifest)
        );
    }
    let behind = Vec::from_iter(manifest.shards.iter().filter(|it| it.may_be_behind).map(|it| it.shard));
    if !behind.is_empty() {
        note!(
            "warning: too few up-to-date replicas were given of {}. They may be behind, and lack what those replicas had not received.",
            name_shards(&behind, manifest)
        );
    }
    if manifest.is_of_several_moments {
        note!(
            "warning: the folders are of different moments. One shard may have a commit, and another lack the message that \
             was sent before it."
        );
    }
    if manifest.topics_may_be_behind {
        note!(
            "warning: too few replicas were given of the control group. The topics' settings may be behind."
        );
    }
    let damaged = manifest.total(|shard| shard.damaged_messages);
    if damaged > 0 {
        note!(
            "warning: there is no intact copy of {damaged} of the messages, which are MISSING. Among them:"
        );
    }
    for message in manifest.shards.iter().flat_map(|shard| &shard.damaged) {
        let topic = manifest.cluster.topics.iter().find(|topic| topic.id == message.topic);
        let (topic, channel) = (topic.map_or("?", |topic| &topic.name), printable(&message.channel));
        note!("  {} in channel {channel} of topic {topic}", message.position);
    }
}

fn name_shards(shards: &[u32], manifest: &Manifest) -> String {
    if shards.len() == manifest.shards.len() {
        return "all shards".into();
    }
    format!("shards {}", Vec::from_iter(shards.iter().map(u32::to_string)).join(", "))
}
