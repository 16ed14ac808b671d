//! Measures the CPU time that a token costs the client that sends it and the client that receives and commits it.
//!
//! ```sh
//! cargo run --release -p runnel-client --example tokens -- 127.0.0.1:7400 1000 100
//! ```
//!
//! That streams 1,000 answers at 100 tokens a second each for 5 s, with a task for each reader.

use std::error::Error;
use std::time::{Duration, Instant};

use runnel_client::{Channel, Client, Failure, Hold};
use rustix::time::{ClockId, clock_gettime};

const SECONDS: u32 = 5;
const TOKEN_BYTES: usize = 100;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, answers, per_s] = &arguments[..] else {
        return Err("usage: tokens HOST:PORT ANSWERS TOKENS_PER_SECOND".into());
    };
    let (answers, per_s): (u32, u32) = (answers.parse()?, per_s.parse()?);
    let connect = || Client::builder().servers([server.as_str()]).connect();
    let (sender, receiver) = (connect().await?, connect().await?);
    let run: u64 = rand::random();
    let channels: Vec<Channel> =
        (0..answers).map(|answer| format!("answer-{run:016x}-{answer:016x}").into()).collect();
    let mut readers = vec![];
    for attach in Vec::from_iter(channels.iter().map(|channel| receiver.attach(channel))) {
        readers.push(tokio::spawn(read(attach.await?, SECONDS * per_s)));
    }

    let (began, cpu_before, total) = (Instant::now(), cpu_time(), SECONDS * per_s * answers);
    let (mut sent, mut ticks) = (0, tokio::time::interval(Duration::from_millis(1)));
    while sent < total {
        ticks.tick().await;
        let due = total.min((began.elapsed().as_secs_f64() * f64::from(per_s * answers)) as u32);
        for token in std::mem::replace(&mut sent, due)..due {
            drop(sender.send(&channels[(token % answers) as usize], body(token / answers).to_vec()));
        }
    }
    for reader in readers {
        tokio::time::timeout(Duration::from_secs(30), reader).await???;
    }
    let (micros, rate) =
        ((cpu_time() - cpu_before).as_secs_f64() * 1e6, f64::from(total) / began.elapsed().as_secs_f64());
    println!("{:.2} µs of CPU for a token, at {rate:.0} tokens a second", micros / f64::from(total));
    tokio::join!(sender.close(), receiver.close());
    Ok(())
}

/// Commits every token, and awaits the last commit.
async fn read(mut hold: Hold, tokens: u32) -> Result<(), Failure> {
    for number in 0..tokens {
        let message = hold.next().await.expect("nobody else attaches");
        assert_eq!(message.body[..], body(number), "a token is missing or out of order");
        let commit = hold.commit(message.position);
        if number + 1 == tokens {
            commit.await?;
        }
    }
    Ok(())
}

fn body(number: u32) -> [u8; TOKEN_BYTES] {
    let mut body = [0; TOKEN_BYTES];
    body[..4].copy_from_slice(&number.to_le_bytes());
    body
}

/// User and system time of this process.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}
