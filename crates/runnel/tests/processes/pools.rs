//! Worker pools: every unread channel is lent, to one member at a time, and for no longer than it should be.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use runnel_client::{Code, Event, Loan, Pool, Position, TopicChange, Worker};
use tokio::sync::mpsc;

use crate::harness::*;

const PAUSE: Duration = Duration::from_secs(2);

async fn borrow(worker: &mut Worker) -> Loan {
    in_time("a loan", worker.next()).await.unwrap()
}

async fn assert_nothing_lent(worker: &mut Worker) {
    if let Ok(lent) = tokio::time::timeout(QUIET, worker.next()).await {
        panic!("expected nothing, and got {lent:?}");
    }
}

async fn next_of(loan: &mut Loan) -> Option<Position> {
    in_time("a delivery or the loan's end", loan.next()).await.unwrap().map(|message| message.position)
}

async fn why_lost(loan: &mut Loan) -> Code {
    in_time("the loan's loss", loan.next()).await.unwrap_err().code()
}

/// Commits each message until the loan ends in the ordinary way.
async fn finish(mut loan: Loan) -> Vec<Position> {
    let mut taken = Vec::new();
    while let Some(position) = next_of(&mut loan).await {
        drop(loan.commit(position));
        taken.push(position);
    }
    taken
}

#[tokio::test(flavor = "multi_thread")]
async fn a_channel_is_lent_whenever_it_is_unread_and_a_member_has_room() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut sent = BTreeMap::new();
    for name in ["eu-1", "eu-2", "eu-3", "us-1"] {
        sent.insert(name, send_numbers(&client, name, 3).await);
    }
    let mut worker = client.join(Pool::new().with_prefix("eu-").room(2)).unwrap();
    let (first, second) = (borrow(&mut worker).await, borrow(&mut worker).await);
    assert_nothing_lent(&mut worker).await;
    for loan in [first, second] {
        assert_eq!(sent.remove(loan.channel().name()).unwrap(), finish(loan).await);
    }
    let third = borrow(&mut worker).await;
    assert_eq!(sent.remove(third.channel().name()).unwrap(), finish(third).await);
    assert_nothing_lent(&mut worker).await;
    assert_eq!(sent.into_keys().collect::<Vec<_>>(), ["us-1"]);

    let later = client.send("eu-2", "later").await.unwrap();
    assert_eq!(finish(borrow(&mut worker).await).await, [later]);
    assert_eq!(group(&client, "eu-2").await.holder, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_attach_takes_precedence_both_ways() {
    let cluster = Cluster::start(3);
    let (agent, member) = (cluster.client().await, cluster.client().await);
    let mut worker = member.join(Pool::new()).unwrap();
    let sent = agent.send("chat", "hello").await.unwrap();
    let mut loan = borrow(&mut worker).await;
    assert_eq!(next_of(&mut loan).await, Some(sent));

    let mut hold = agent.attach("chat").await.unwrap();
    assert_eq!(why_lost(&mut loan).await, Code::Displaced);
    assert_refused(loan.commit(sent).await, Code::Displaced);
    take(&mut hold, &[sent]).await;
    // Longer than an absent holder is waited for.
    assert!(tokio::time::timeout(2 * PAUSE, worker.next()).await.is_err());
    hold.detach().await.unwrap();
    assert_eq!(finish(borrow(&mut worker).await).await, [sent]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loan_is_recalled_at_its_deadline_unless_that_is_extended() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let sent = send_numbers(&client, "chat", 1).await;
    let mut slow = client.join(Pool::new().room(1).deadline(5 * PAUSE)).unwrap();
    let mut loan = borrow(&mut slow).await;
    let mut other = client.join(Pool::new()).unwrap();
    assert_eq!(next_of(&mut loan).await, Some(sent[0]));

    let asked = Instant::now();
    loan.extend(6 * PAUSE).await.unwrap();
    assert_eq!(why_lost(&mut loan).await, Code::LoanOverrun);
    assert_waited(asked, 6 * PAUSE);
    assert_refused(loan.commit(sent[0]).await, Code::LoanOverrun);
    assert_eq!(finish(borrow(&mut other).await).await, sent);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_dead_member_had_not_committed_goes_to_another() {
    let cluster = Cluster::start(3);
    let (dying, living) = (cluster.client().await, cluster.client().await);
    let sent = send_numbers(&living, "chat", 3).await;
    let mut worker = dying.join(Pool::new().deadline(Duration::MAX)).unwrap();
    let loan = borrow(&mut worker).await;
    loan.commit(sent[0]).await.unwrap();
    dying.abort();
    assert_eq!(worker.next().await.unwrap_err().code(), Code::Closed);
    assert_eq!(finish(borrow(&mut living.join(Pool::new()).unwrap()).await).await, sent[1..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rate_limit_is_one_suspend_and_holds_up_nobody_else() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let greedy = send_numbers(&client, "greedy", 3).await;
    let mut worker = client.join(Pool::new().room(1)).unwrap();
    let mut limited_at = None;
    for position in greedy {
        let mut loan = borrow(&mut worker).await;
        assert_eq!(next_of(&mut loan).await, Some(position));
        limited_at.replace(Instant::now()).into_iter().for_each(|at| assert_waited(at, PAUSE));
        assert_eq!(loan.commit_and_suspend_for(position, PAUSE).await.unwrap().attempts, 0);
        assert_eq!(next_of(&mut loan).await, None);
    }
    // The last commit caught up, which ends a loan, and the suspension took effect all the same.
    let more = client.send("greedy", "more").await.unwrap();
    let mut loan = borrow(&mut worker).await;
    assert_waited(limited_at.unwrap(), PAUSE);
    assert_eq!(next_of(&mut loan).await, Some(more));
    loan.suspend_for(Duration::MAX).await.unwrap();
    drop(loan);
    let modest = send_numbers(&client, "modest", 2).await;
    assert_eq!(finish(borrow(&mut worker).await).await, modest);
    client.resume("greedy").await.unwrap();
    assert_eq!(finish(borrow(&mut worker).await).await, [more]);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_backlogs_take_turns_within_a_shard_and_between_shards() {
    const TURN: usize = 5;
    const TURNS: usize = 12;
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let shards = shards(&client).await;
    let names: Vec<String> =
        shards[..3].iter().flat_map(|&shard| names_in(&client, shard, "default", "chat").take(2)).collect();
    for name in &names {
        send_numbers(&client, name, (TURN * TURNS) as u64).await;
    }
    let mut worker = client.join(Pool::new().room(1).turn(TURN as u32)).unwrap();
    let mut served = BTreeSet::new();
    // Were any channel or shard served to its end first, these turns would not reach them all.
    for _ in 0..2 * TURNS {
        let loan = borrow(&mut worker).await;
        served.insert(loan.channel().name().to_owned());
        assert_eq!(finish(loan).await.len(), TURN);
    }
    assert_eq!(served, names.into_iter().collect());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_that_is_added_later_is_lent_all_there_is_until_it_is_removed() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut names: BTreeSet<String> = (0..50).map(|number| format!("chat-{number}")).collect();
    try_join_all(names.iter().map(|name| client.send(name, "hello"))).await.unwrap();
    let audit = || Pool::new().for_group("audit");
    assert_eq!(client.join(audit()).unwrap().next().await.unwrap_err().code(), Code::UnknownGroup);
    cluster.kill_all();
    cluster.start_all();

    client.set_topic(TopicChange { add_groups: vec!["audit".into()], ..topic("default") }).await.unwrap();
    let mut worker = client.join(audit()).unwrap();
    while !names.is_empty() {
        let loan = borrow(&mut worker).await;
        assert!(names.remove(loan.channel().name()));
        assert_eq!(finish(loan).await.len(), 1);
    }
    client.set_topic(TopicChange { remove_groups: vec!["audit".into()], ..topic("default") }).await.unwrap();
    assert_eq!(in_time("the member's end", worker.next()).await.unwrap_err().code(), Code::UnknownGroup);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_read_everything_in_order_while_each_node_restarts() {
    const CHANNELS: u64 = 200;
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let (report, mut reports) = mpsc::unbounded_channel();
    for _ in 0..3 {
        let (member, report) = (cluster.client().await, report.clone());
        tokio::spawn(async move {
            let (worker, inbox) = (member.join(Pool::new().room(4).turn(3)).unwrap(), member.inbox());
            let (mut loans, mut tags) = (BTreeMap::new(), 1..);
            worker.tag(0);
            while let Some((tag, event)) = inbox.next().await {
                match event {
                    Event::Lent(Ok(loan)) => {
                        let (tag, lent) = (tags.next().unwrap(), loan.lent().clone());
                        loans.insert(tag, (lent, loan.tag(tag)));
                    }
                    Event::Message(message) => {
                        let (lent, holder) = &loans[&tag];
                        let taken = (lent.channel.name().to_owned(), message.position.seq, loans.len());
                        drop(report.send(Ok(taken)));
                        drop(holder.commit(message.position));
                    }
                    Event::LoanEnded => drop(loans.remove(&tag)),
                    other => drop(report.send(Err(format!("{other:?}")))),
                }
            }
        });
    }
    let mut rounds = 0;
    for node in cluster.client().await.ready().await.unwrap().members.clone() {
        let round = || (0..CHANNELS).map(|number| client.send(format!("chat-{number}"), "hello"));
        let sends: Vec<_> = (0..5).flat_map(|_| round()).collect();
        cluster.restart(runnel_client::NodeId(node.id)).unwrap();
        try_join_all(sends).await.unwrap();
        cluster.until_whole();
        rounds += 5;
    }

    let (mut reached, mut left) = (BTreeMap::<String, u64>::new(), CHANNELS * rounds);
    while left > 0 {
        let (name, seq, loans) = in_time("a delivery", reports.recv()).await.unwrap().unwrap();
        let reached = reached.entry(name).or_default();
        assert!(seq <= *reached + 1 && loans <= 4, "{seq} came after {reached}, among {loans} loans");
        left -= u64::from(seq > *reached);
        *reached = seq.max(*reached);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_pool_s_members_share_out_the_shards_and_its_last_member_joins_them_all() {
    const SHARDS: u64 = 256;
    let cluster = Cluster::start_sharded(1, SHARDS as u32, 0);
    let (client, crowd) = (cluster.client().await, cluster.client().await);
    let memberships = async || cluster.status(runnel_proto::NodeId(1)).await.counters["pool_members"];
    let mut workers = Vec::from_iter((0..250).map(|_| crowd.join(Pool::new().room(1)).unwrap()));
    let send_in_each_shard = async |prefix, count| {
        let names =
            shards(&client).await.into_iter().flat_map(|it| names_in(&client, it, "", prefix).take(count));
        try_join_all(names.map(|name| client.send(name, "job"))).await.unwrap();
    };
    // A member that has had a loan has joined, so the count can no longer be low for want of members.
    send_in_each_shard("early", 2).await;
    let loans = futures_util::future::join_all(workers.iter_mut().map(borrow)).await;
    futures_util::future::join_all(loans.into_iter().map(finish)).await;
    let work = futures_util::future::join_all(workers.iter_mut().map(async |worker| {
        loop {
            finish(worker.next().await.unwrap()).await;
        }
    }));
    let are_spread = async || (32 * SHARDS..150 * SHARDS).contains(&memberships().await);
    tokio::select! {
        _ = work => unreachable!("they work for ever"),
        () = until("the members have shared out the shards", are_spread) => {}
    }

    workers.truncate(1);
    send_in_each_shard("late", 1).await;
    let mut lent = BTreeSet::new();
    while lent.len() < SHARDS as usize {
        let loan = borrow(&mut workers[0]).await;
        lent.extend(Some(loan.channel().name().to_owned()).filter(|name| name.starts_with("late")));
        finish(loan).await;
    }
    until("only the last member is left", async || memberships().await == SHARDS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_pool_s_only_idle_member_gets_the_jobs_of_every_shard() {
    let cluster = Cluster::start_sharded(1, 128, 0);
    let (client, crowd) = (cluster.client().await, cluster.client().await);
    let pool = Pool::new().room(1).deadline(Duration::from_secs(3_600));
    let mut workers = Vec::from_iter((0..250).map(|_| crowd.join(pool.clone()).unwrap()));
    let mut long_jobs = Vec::new();
    while workers.len() > 1 {
        // One at a time, so that few shards learn from an offer that a member is full.
        client.send(format!("long-{}", workers.len()), "job").await.unwrap();
        let asking = workers.iter_mut().map(|worker| Box::pin(borrow(worker)));
        let (loan, taker, _) = futures_util::future::select_all(asking).await;
        long_jobs.push((workers.swap_remove(taker), loan));
    }
    for shard in shards(&client).await {
        client.send(names_in(&client, shard, "", "quick").next().unwrap(), "job").await.unwrap();
        finish(borrow(&mut workers[0]).await).await;
    }
}

/// The test runs itself as the worker.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_goes_on_unaided_although_sigterm_keeps_killing_its_workers() {
    const SERVERS: &str = "SERVERS_OF_THE_WORKER";
    if let Ok(servers) = std::env::var(SERVERS) {
        let builder = runnel_client::Client::builder().servers([servers]).deadline(PATIENCE);
        let client = builder.connect().await.unwrap();
        let _loan = borrow(&mut client.join(Pool::new()).unwrap()).await;
        println!("borrowed");
        return tokio::time::sleep(PATIENCE).await;
    }
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    send_numbers(&client, "job", 1).await;
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    command.args([
        "--exact",
        "pools::a_job_goes_on_unaided_although_sigterm_keeps_killing_its_workers",
        "--nocapture",
    ]);
    command.env(SERVERS, cluster.addresses()[0].to_string());
    let change =
        runnel_client::TopicChange { name: "default".into(), max_attempts: Some(1), ..Default::default() };
    client.set_topic(change).await.unwrap();
    for _ in 0..3 {
        let mut worker = program::Running::start(&mut command);
        worker.read_until("borrowed");
        worker.signal(rustix::process::Signal::TERM);
    }
    let _loan = borrow(&mut client.join(Pool::new()).unwrap()).await;
    assert!(!client.inspect("job").await.unwrap().groups[0].paused.unwrap().parked);
}
