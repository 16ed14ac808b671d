//! `runnel token`: keys, and the access tokens that they sign. It works on files, and needs no cluster.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use runnel_auth::{Action, Grant, KeySet, Names, Signer, ends_with_separator};
use runnel_proto::name::DEFAULT;

use crate::output::say;

#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  runnel token add-key
  runnel token create ops --admin --topic '*'
  runnel token create alice --send --consume --topic chat --prefix alice/
  runnel token create tab-7 --read --topic streams --channel answers/42
  runnel token create auditor --consume --group audit --topic chat")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Make a private key, unless it exists, and add its public half to the nodes' file of keys
    AddKey {
        #[command(flatten)]
        private: Private,
        #[command(flatten)]
        public: Public,
    },
    /// Take a key out of the nodes' file, which ends every token that it signed
    RemoveKey {
        /// What `add-key` printed, and `keys` lists
        id: String,
        #[command(flatten)]
        public: Public,
    },
    /// Check the nodes' file of keys, and list their ids
    Keys(Public),
    /// Print a new access token
    Create(Box<Create>),
}

#[derive(Debug, clap::Args)]
struct Private {
    /// The private key. Keep it off the nodes
    #[arg(long, env = "RUNNEL_SIGNING_KEY", value_name = "FILE", default_value = "signing-key.pem")]
    signing_key: PathBuf,
}

#[derive(Debug, clap::Args)]
struct Public {
    /// The public keys, for `runnel serve --token-keys`
    #[arg(long, env = "RUNNEL_TOKEN_KEYS", value_name = "FILE", default_value = "token-keys.json")]
    token_keys: PathBuf,
}

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("actions").required(true).multiple(true))]
struct Create {
    /// Whom it is for. Give each user or service a name of its own, and keep it when you renew
    subject: String,
    /// Let it send
    #[arg(long, group = "actions")]
    send: bool,
    /// Let it read, follow, inspect and list, and take no hold
    #[arg(long, group = "actions")]
    read: bool,
    /// Let it read, and also hold and borrow
    #[arg(long, group = "actions")]
    consume: bool,
    /// Let it do all of that, and what operators do. For all of a topic that includes its settings, and for '*' the nodes
    #[arg(long, group = "actions")]
    admin: bool,
    /// In this topic, or in all with '*'. May be repeated
    #[arg(long, short, default_value = DEFAULT)]
    topic: Vec<String>,
    /// Only on the channels whose names start with this, which ends with a separator such as `/`. May be repeated
    #[arg(long)]
    prefix: Vec<String>,
    /// As --prefix, but it may end anywhere, so `alice` covers `alice2`. May be repeated
    #[arg(long, value_name = "TEXT")]
    starts_with: Vec<String>,
    /// Only on this channel. May be repeated
    #[arg(long)]
    channel: Vec<String>,
    /// Let it consume only for this group, instead of all. May be repeated
    #[arg(long, conflicts_with = "admin")]
    group: Vec<String>,
    /// Its `iss`, for nodes with --token-issuer
    #[arg(long, value_name = "NAME")]
    issuer: Option<String>,
    /// Its `aud`, for nodes with --token-audience
    #[arg(long, value_name = "NAME")]
    audience: Option<String>,
    /// How long it is good for
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = crate::units::parse_finite_duration)]
    expires: Duration,
    #[command(flatten)]
    quota: crate::quota::QuotaFlags,
    #[command(flatten)]
    private: Private,
}

pub fn run(Args { command }: Args) -> Result<()> {
    match command {
        Command::AddKey { private, public } => {
            let signer = private.make().and_then(|()| private.read())?;
            let file = public.lock(true)?;
            let mut keys = if file.metadata()?.len() > 0 { public.read()? } else { KeySet::default() };
            keys.add(&signer);
            public.write(&file, &keys)?;
            say!("{}", signer.id())
        }
        Command::RemoveKey { id, public } => {
            let file = public.lock(false)?;
            let mut keys = public.read()?;
            ensure!(keys.remove(&id), "there is no key {id}; there are: {}", keys.ids().join(", "));
            public.write(&file, &keys)
        }
        Command::Keys(public) => {
            let keys = public.read()?;
            keys.skipped().iter().for_each(|problem| eprintln!("warning: {problem}"));
            keys.ids().into_iter().try_for_each(|id| say!("{id}"))
        }
        Command::Create(create) => {
            // An unset variable in a script must not turn one user's token into everyone's.
            ensure!(
                !create.prefix.contains(&String::new()),
                "--prefix is empty; leave it out for all channels"
            );
            ensure!(
                !create.starts_with.contains(&String::new()),
                "--starts-with is empty; leave it out for all channels"
            );
            if let Some(prefix) = create.prefix.iter().find(|prefix| !ends_with_separator(prefix)) {
                bail!(
                    "--prefix {prefix} would also cover {prefix}2; end it with a separator such as `/`, or use --starts-with"
                );
            }
            ensure!(create.consume || create.group.is_empty(), "--group limits only --consume");
            let expires_at =
                SystemTime::now().checked_add(create.expires).context("--expires is too long")?;
            let signer = create.private.read()?.naming(create.issuer.clone(), create.audience.clone());
            let signer = signer.with_quota(create.quota.for_token()?);
            let token = signer.sign(&create.subject, expires_at, &create.grants());
            say!("{}", token.context("making the token")?)
        }
    }
}

impl Create {
    fn grants(&self) -> Vec<Grant> {
        let (prefixes, channels) =
            (self.prefix.iter().chain(&self.starts_with).cloned(), self.channel.iter().cloned());
        let mut names: Vec<Names> = prefixes.map(Names::Prefix).chain(channels.map(Names::Channel)).collect();
        names.extend(names.is_empty().then(|| Names::Prefix(String::new())));
        let mut actions = vec![(self.send, Action::Send, None), (self.read, Action::Read, None)];
        actions.push((self.consume && self.group.is_empty(), Action::Consume, None));
        actions.extend(self.group.iter().map(|group| (self.consume, Action::Consume, Some(group))));
        actions.push((self.admin, Action::Admin, None));
        let mut grants = Vec::new();
        for (_, action, group) in actions.into_iter().filter(|(is_given, ..)| *is_given) {
            for topic in &self.topic {
                grants.extend(names.iter().cloned().map(|names| Grant {
                    action,
                    topic: topic.clone(),
                    names,
                    group: group.cloned(),
                }));
            }
        }
        grants
    }
}

impl Private {
    fn make(&self) -> Result<()> {
        let file = fs::File::options().write(true).create_new(true).mode(0o600).open(&self.signing_key);
        // An empty file would pass for the key at the next try.
        let discard = |_: &std::io::Error| _ = fs::remove_file(&self.signing_key);
        match file.and_then(|file| fill(file, &Signer::generate().to_pem()).inspect_err(discard)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            made => made.with_context(|| format!("writing {}", self.signing_key.display())),
        }
    }

    fn read(&self) -> Result<Signer> {
        let text =
            fs::read(&self.signing_key).map_err(|error| anyhow!("{error}; see `runnel token add-key`"));
        let signer = text.and_then(|text| Ok(Signer::from_pem(&text)?));
        signer.with_context(|| format!("reading {}", self.signing_key.display()))
    }
}

impl Public {
    fn read(&self) -> Result<KeySet> {
        let read = |path: &Path| anyhow::Ok(KeySet::parse(&fs::read(path)?)?);
        read(&self.token_keys).with_context(|| format!("reading {}", self.token_keys.display()))
    }

    /// Opens the file for a change. Other changes wait until it is closed, or they could bring back a key that this one removes.
    fn lock(&self, create: bool) -> Result<fs::File> {
        let file = fs::File::options().write(true).create(create).truncate(false).open(&self.token_keys);
        let locked = file.and_then(|file| file.lock().map(|()| file));
        locked.with_context(|| format!("opening {}", self.token_keys.display()))
    }

    /// Changes the file in place, since a new one would lack its owner, its access list, its links and its mounts, by which nodes
    /// read it. Spaces keep it valid after each step, and a full disk refuses those before any key is touched.
    fn write(&self, file: &fs::File, keys: &KeySet) -> Result<()> {
        let write = || {
            let (mut text, before) = (keys.to_json().into_bytes(), file.metadata()?.len());
            let after = text.len() as u64;
            if (1..after).contains(&before) {
                file.write_all_at(&vec![b' '; (after - before) as usize], before)?;
                file.sync_all()?;
            }
            text.resize(before.max(after) as usize, b' ');
            file.write_all_at(&text, 0)?;
            file.sync_all()?;
            file.set_len(after)
        };
        write().with_context(|| format!("writing {}", self.token_keys.display()))
    }
}

fn fill(mut file: fs::File, text: &str) -> std::io::Result<()> {
    file.write_all(text.as_bytes())?;
    file.sync_all()
}
