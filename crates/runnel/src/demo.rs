//! `runnel dev --demo`: gentle traffic in a topic of its own, with one channel in each kind of trouble.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use runnel_client::{Channel, Client, Code, Header, TopicChange};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep};

use crate::output::note;

pub const TOPIC: &str = "chat-demo";
const CONVERSATIONS: u64 = 24;
const QUESTIONS: [&str; 3] =
    ["Where is my order?", "Can I change the address?", "Please send the invoice again."];
const ANSWER: &str = "I have looked that up for you , and it is all in hand . You will get a note as soon as \
    anything changes . Is there anything else that I can do for you today ?";
const WORD_PAUSE: Duration = Duration::from_millis(40);

/// The traffic lasts as long as what this returns.
pub fn start(servers: Vec<String>) -> Result<Runtime> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    runtime.spawn(async move {
        while let Err(error) = play(&servers).await {
            note!("The demo's traffic starts again, after: {error:#}");
            sleep(Duration::from_secs(5)).await;
        }
    });
    Ok(runtime)
}

fn channel(name: impl Into<String>) -> Channel {
    Channel::new(name.into()).in_topic(TOPIC)
}

async fn play(servers: &[String]) -> Result<()> {
    let client =
        |name: &str| Client::builder().servers(servers).name(name).deadline(Duration::from_secs(60)).build();
    let (users, agents) = (client("users")?, [client("agent-1")?, client("agent-2")?]);
    let minutes = |count: u64| Some(count * 60_000);
    let topic = TopicChange {
        name: TOPIC.into(),
        idle: minutes(1),
        history: minutes(10),
        max_attempts: Some(3),
        backoff: Some(200),
        ..TopicChange::default()
    };
    match users.create_topic(topic).await {
        Err(failure) if failure.error().code() != Code::TopicExists => return Err(failure.into()),
        _ => {}
    }

    users.send(channel("nobody-home"), "Hello? Is anyone there?").await?;
    users.send(channel("rate-limited"), "Summarise all my orders of last year.").await?;
    users.suspend_for(channel("rate-limited"), Duration::from_secs(3_600)).await?;
    let talks = (0..CONVERSATIONS).map(|number| converse(&users, &agents[number as usize % 2], number));
    tokio::try_join!(try_join_all(talks), poison(&users, &agents[0]), dawdle(&users, &agents[1]))?;
    Ok(())
}

/// One conversation after another, each a few questions with answers that are streamed word by word.
async fn converse(users: &Client, agent: &Client, seat: u64) -> Result<()> {
    sleep(Duration::from_millis(seat * 170)).await;
    for number in (seat..).step_by(CONVERSATIONS as usize) {
        let chat = channel(format!("chat-{}", 1_000 + number));
        let mut hold = agent.attach(&chat).await?;
        for question in QUESTIONS {
            let words = ANSWER.split_whitespace().map(|word| ("agent", word));
            for (role, text) in [("user", question)].into_iter().chain(words) {
                let headers = vec![Header { name: "role".into(), value: role.into() }];
                let sent = users.send_with_headers(&chat, text, headers).await?;
                while hold.next().await?.position < sent {}
                hold.commit(sent).await?;
                sleep(WORD_PAUSE).await;
            }
            sleep(Duration::from_millis(1_000 + number * 733 % 4_000)).await;
        }
        hold.detach().await?;
    }
    Ok(())
}

/// Fails the same message until its channel is parked, and again whenever that is resumed.
async fn poison(users: &Client, agent: &Client) -> Result<()> {
    let mut hold = agent.attach(channel("bad-attachment")).await?;
    users.send(channel("bad-attachment"), r#"{"file": "receipt.pdf", "pages": -1}"#).await?;
    users.send(channel("bad-attachment"), "Did you get my receipt?").await?;
    loop {
        hold.next().await?;
        hold.fail().await?;
    }
}

/// Reads at half the pace at which it is sent to.
async fn dawdle(users: &Client, agent: &Client) -> Result<()> {
    let (mut hold, started) = (agent.attach(channel("slow-reader")).await?, Instant::now());
    loop {
        for _ in 0..2 {
            let text = format!("A reading, taken after {} s.", started.elapsed().as_secs());
            users.send(channel("slow-reader"), text).await?;
            sleep(Duration::from_secs(1)).await;
        }
        // It may have been suspended from the console, which must stop only the reading.
        if let Ok(message) = tokio::time::timeout(WORD_PAUSE, hold.next()).await {
            hold.commit(message?.position).await?;
        }
    }
}
