//! Measures the CPU time that one load costs this process. `clients/costs` runs it, and describes the loads.
//!
//! ```sh
//! RUNNEL_SERVERS=127.0.0.1:7400 cargo run --release -p runnel-client --example costs -- writers 1000 100
//! ```

use std::error::Error;
use std::time::{Duration, Instant};

use runnel_client::{Append, Channel, Client, Failure, Hold, Pool, Start, wire};
use rustix::time::{ClockId, clock_gettime};

const SECONDS: u32 = 4;
const TOKEN_BYTES: u32 = 100;

type Fallible = Result<(), Box<dyn Error>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Fallible {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [load, count, amount] = &arguments[..] else { return Err("usage: costs LOAD COUNT AMOUNT".into()) };
    let (count, amount) = (count.parse()?, amount.parse()?);
    let servers = std::env::var("RUNNEL_SERVERS")?;
    let connect =
        || Client::builder().servers(servers.split(',')).deadline(Duration::from_secs(60)).connect();
    let prefix = format!("answer-{:016x}-", rand::random::<u64>());
    let run = Run { sender: connect().await?, receiver: connect().await?, prefix };
    match load.as_str() {
        "sends" => {
            let channels = run.channels(count);
            run.tokens(count, amount, async |answer, body| {
                drop(run.sender.send(&channels[answer], body));
                Ok(())
            })
            .await?;
        }
        "writers" => {
            let mut writers = Vec::from_iter(run.channels(count).iter().map(|it| run.sender.writer(it)));
            run.tokens(count, amount, async |answer, body| writers[answer].write(body).await).await?;
            for writer in &mut writers {
                writer.flush().await?;
            }
        }
        "bulk" => run.bulk(count, amount).await?,
        "replay" => run.replay(count, amount).await?,
        "pool" => run.pool(count, amount).await?,
        _ => return Err("the load is unknown".into()),
    }
    tokio::join!(run.sender.close(), run.receiver.close());
    Ok(())
}

struct Run {
    sender: Client,
    receiver: Client,
    prefix: String,
}

impl Run {
    fn channels(&self, count: u32) -> Vec<Channel> {
        (0..count).map(|number| format!("{}{number:016x}", self.prefix).into()).collect()
    }

    async fn tokens(
        &self,
        answers: u32,
        per_s: u32,
        mut send: impl AsyncFnMut(usize, Vec<u8>) -> Result<(), Failure>,
    ) -> Fallible {
        let mut readers = vec![];
        for attach in Vec::from_iter(self.channels(answers).iter().map(|it| self.receiver.attach(it))) {
            readers.push(tokio::spawn(read(attach.await?, SECONDS * per_s)));
        }
        let total = SECONDS * per_s * answers;
        timed(total, async {
            let (began, mut sent) = (Instant::now(), 0);
            let mut ticks = tokio::time::interval(Duration::from_millis(1));
            while sent < total {
                ticks.tick().await;
                let due = total.min((began.elapsed().as_secs_f64() * f64::from(per_s * answers)) as u32);
                for token in std::mem::replace(&mut sent, due)..due {
                    send((token % answers) as usize, body(token / answers, TOKEN_BYTES)).await?;
                }
            }
            for reader in readers {
                reader.await??;
            }
            Ok(())
        })
        .await
    }

    async fn bulk(&self, count: u32, bytes: u32) -> Fallible {
        let mut writer = self.sender.writer(&self.prefix);
        timed(count, async {
            for number in 0..count {
                writer.write(body(number, bytes)).await?;
            }
            assert_eq!(writer.flush().await?.seq, u64::from(count));
            Ok(())
        })
        .await
    }

    async fn replay(&self, count: u32, bytes: u32) -> Fallible {
        for numbers in Vec::from_iter(0..count).chunks((100_000 / bytes).max(1) as usize) {
            let send = |&number| wire::Send { body: body(number, bytes).into(), headers: Vec::new() };
            let append = Append { messages: numbers.iter().map(send).collect(), ..Append::default() };
            self.sender.append(&self.prefix, append).await?;
        }
        timed(count, async {
            let (mut next, mut number) = (Some(Start::Oldest), 0);
            while let Some(start) = next {
                let page = self.receiver.read(&self.prefix, start, 0).await?;
                for message in &page.messages {
                    check(&message.body, number, bytes);
                    number += 1;
                }
                next = page.next_start();
            }
            assert_eq!(number, count);
            Ok(())
        })
        .await
    }

    async fn pool(&self, count: u32, room: u32) -> Fallible {
        let send = |channel| self.sender.send(channel, body(0, TOKEN_BYTES));
        for sent in Vec::from_iter(self.channels(count).into_iter().map(send)) {
            sent.await?;
        }
        timed(count, async {
            let mut worker = self.receiver.join(Pool::new().with_prefix(self.prefix.clone()).room(room))?;
            let mut handlers = vec![];
            for _ in 0..count {
                let mut loan = worker.next().await?;
                handlers.push(tokio::spawn(async move {
                    let message = loan.next().await.ok().flatten().expect("a loan has a message");
                    check(&message.body, 0, TOKEN_BYTES);
                    loan.commit(message.position).await
                }));
            }
            for handler in handlers {
                handler.await??;
            }
            Ok(())
        })
        .await
    }
}

/// Commits every token, and awaits the last commit.
async fn read(mut hold: Hold, tokens: u32) -> Result<(), Failure> {
    for number in 0..tokens {
        let message = hold.next().await.expect("nobody else attaches");
        check(&message.body, number, TOKEN_BYTES);
        let commit = hold.commit(message.position);
        if number + 1 == tokens {
            commit.await?;
        }
    }
    Ok(())
}

fn body(number: u32, bytes: u32) -> Vec<u8> {
    let mut body = vec![b'.'; bytes as usize];
    body[..4].copy_from_slice(&number.to_le_bytes());
    body
}

fn check(body: &[u8], number: u32, bytes: u32) {
    let is_right = body.len() == bytes as usize && body.starts_with(&number.to_le_bytes());
    assert!(is_right, "a message is missing or out of order");
}

async fn timed(count: u32, work: impl Future<Output = Fallible>) -> Fallible {
    let (began, cpu_before) = (Instant::now(), cpu_time());
    work.await?;
    let micros = (cpu_time() - cpu_before).as_secs_f64() * 1e6 / f64::from(count);
    println!("{micros:.2} µs, {:.0}/s", f64::from(count) / began.elapsed().as_secs_f64());
    Ok(())
}

/// User and system time of this process.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}
