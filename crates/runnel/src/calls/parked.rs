//! `runnel channel resume --all-parked`: resumes every channel that a group has parked, as after an outage of its sink.

use anyhow::Result;
use futures_util::future::join_all;
use runnel_client::{Channel, ChannelInfo, Client, Code};
use serde_json::json;

use super::connection::Connection;
use crate::exit;
use crate::output::{note, printable};

#[derive(Default)]
struct Counts {
    resumed: u64,
    suspended: u64,
}

pub async fn resume_all(
    client: &Client,
    (topic, group): (&str, &str),
    connection: &Connection,
) -> Result<()> {
    let mut counts = Counts::default();
    match resume_pages(client, (topic, group), connection, &mut counts).await {
        Err(error) if counts.resumed > 0 => {
            return Err(exit::after_effect(
                error,
                format!("{} channels are resumed, but not all", counts.resumed),
            ));
        }
        result => result?,
    }
    note!("Parked channels resumed for the group {group}: {}.", counts.resumed);
    if counts.suspended > 0 {
        note!("Those that are also suspended stay as they are: {}.", counts.suspended);
    }
    Ok(())
}

async fn resume_pages(
    client: &Client,
    (topic, group): (&str, &str),
    connection: &Connection,
    counts: &mut Counts,
) -> Result<()> {
    let pause =
        |info: &ChannelInfo| info.groups.iter().find(|it| it.name == group)?.paused.filter(|it| it.parked);
    let resume = async |info: &ChannelInfo| {
        let channel = Channel::new(info.name.clone()).in_topic(topic.to_owned()).for_group(group.to_owned());
        connection.patiently(async || client.resume(&channel).await).await
    };
    let mut listing = client.list(topic, "").unread_by(group);
    while let Some(mut page) = listing.next_page().await? {
        page.retain(|info| pause(info).is_some());
        // A resume would end the suspension too, which somebody has asked for by name.
        let is_suspended = |info: &mut ChannelInfo| pause(info).is_some_and(|it| it.suspended_until != 0);
        counts.suspended += page.extract_if(.., is_suspended).count() as u64;
        let mut failed = None;
        for (info, outcome) in page.iter().zip(join_all(page.iter().map(resume)).await) {
            match outcome {
                Ok(()) => {
                    counts.resumed += 1;
                    let json = json!({ "result": "resumed", "channel": String::from_utf8_lossy(&info.name) });
                    connection.answer(printable(&info.name), json)?;
                }
                // It has been deleted since it was listed.
                Err(failure) if failure.code() == Code::NoSuchChannel => {}
                Err(failure) => failed = Some(failure),
            }
        }
        failed.map_or(Ok(()), Err)?;
    }
    Ok(())
}
