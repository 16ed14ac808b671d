//! `runnel compare`: says whether the replicas in stopped nodes' folders are equal.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use runnel_archive::{ComparedReplica, ComparedShard, DifferingChannel};

use crate::output::{note, printable, say};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Stop the clients, wait 15 s, and stop all nodes at once. The command reads every retained message.

It ends with 0 if all replicas of all shards agree, with 1 if some are wrong, and with 4 if some could not be compared."
)]
pub struct Args {
    /// Every node's data folder, or a copy of it. They are only read
    #[arg(required = true, value_name = "DIR")]
    folders: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let shards =
        runnel_archive::compare_folders(args.folders, |why| note!("A damaged folder is left out: {why}"))?;
    let wrong = Vec::from_iter(shards.iter().filter(|shard| !shard.is_sound()));
    let partial =
        Vec::from_iter(shards.iter().filter(|it| it.voters_left_out > 0).map(|it| it.shard.to_string()));
    wrong.iter().try_for_each(|shard| describe(shard))?;
    if !partial.is_empty() {
        note!(
            "Some replicas of these shards have not been compared: {}. Their folders are missing, or their nodes were behind",
            partial.join(", ")
        );
    }
    ensure!(
        wrong.is_empty(),
        "wrong replicas are in {} of the shards. docs/operate/disasters.md says how to mend them",
        wrong.len()
    );
    if !partial.is_empty() {
        Ok(ExitCode::from(crate::exit::UNKNOWN))
    } else {
        say!("All replicas agree on all {} channels", shards.iter().map(|it| it.channels).sum::<u64>())?;
        Ok(ExitCode::SUCCESS)
    }
}

fn describe(
    ComparedShard { shard, replicas, channels, differing_channels, examples, .. }: &ComparedShard,
) -> Result<()> {
    say!("shard {shard}: {differing_channels} of {channels} channels differ")?;
    for (place, replica) in replicas.iter().enumerate().filter(|(place, it)| it.version == *place) {
        let equal =
            replicas.iter().filter(|it| it.version == place).map(|it| it.folder.display().to_string());
        say!("  {}: {}", Vec::from_iter(equal).join(", "), verdict(replica))?;
        for DifferingChannel { topic, name, ends } in examples {
            let state = ends[place].map_or("is absent".into(), |end| format!("ends at {end}"));
            say!("    {} in {topic} {state}", printable(name))?;
        }
    }
    Ok(())
}

fn verdict(
    &ComparedReplica { absent_channels, absent_messages, is_miscounted, .. }: &ComparedReplica,
) -> String {
    let by_itself = match (absent_messages, is_miscounted) {
        (0, false) => "agrees with its own counts".into(),
        (0, true) => "WRONG, since it disagrees with its own counts".into(),
        _ => format!("WRONG, since it lacks {absent_messages} of its own messages"),
    };
    format!("{by_itself}. It lacks {absent_channels} of the channels")
}
