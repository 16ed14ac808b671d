//! Clients that reach a node only through another: behind a load balancer, or cut off from a leader.

use std::net::{SocketAddr, TcpListener};
use std::time::SystemTime;

use futures_util::future::try_join_all;
use runnel_client::{Builder, Client, Code, NodeId, ReplicaRole};
use runnel_proto::frame::Caller;
use runnel_proto::wire::{Attach, Hello, Loan, call, event, request};
use runnel_tls::NODE_NAME;

use crate::harness::balancer::{self, CLIENT_IP};
use crate::harness::guarded::{Guarded, LONG, hello_with, talk};
use crate::harness::isolation::{Namespaces, isolated};
use crate::harness::program::{Running, run, runnel};
use crate::harness::wire::{Socket, hello};
use crate::harness::*;

/// Starts a balancer, and drops all that clients send to the nodes themselves.
async fn hide_behind_balancer(cluster: &Cluster, namespaces: &Namespaces) -> SocketAddr {
    let balancer = balancer::start(cluster.addresses()).await;
    cluster.addresses().iter().for_each(|node| namespaces.cut(CLIENT_IP, node.ip()));
    balancer
}

async fn until_serving_again(cluster: &Cluster, asker: &Builder, node: NodeId) {
    let address = cluster.address(node).to_string();
    let serves = async || {
        asker
            .node_status(&address)
            .await
            .is_ok_and(|status| status.state() == runnel_client::NodeState::Serving)
    };
    until("the node serves", serves).await;
}

/// Kills each node in turn and then freezes one, under traffic that may lose nothing. Every node leads some shards,
/// and the balancer makes each a relay for the others.
async fn survive_faults(cluster: &mut Cluster, clients: Builder, asker: Builder) {
    let connect = async || clients.clone().connect().await.unwrap();
    let mut traffic = Traffic::between(connect().await, connect().await, 2).await;
    for node in cluster.nodes() {
        cluster.kill(node).unwrap();
        traffic.until_moving().await;
        cluster.start_node(node).unwrap();
        until_serving_again(cluster, &asker, node).await;
    }
    cluster.pause(NodeId(1)).unwrap();
    traffic.until_moving().await;
    cluster.resume(NodeId(1)).unwrap();
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn behind_a_balancer_traffic_survives_the_loss_of_leaders_and_relays() {
    isolated(async |namespaces| {
        let mut cluster = Cluster::start(3);
        let balancer = hide_behind_balancer(&cluster, &namespaces).await;
        let builder = cluster.builder().servers([balancer.to_string()]);
        survive_faults(&mut cluster, builder.clone(), builder).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn behind_a_balancer_with_tls_and_tokens_traffic_survives_too() {
    isolated(async |namespaces| {
        let mut guarded = Guarded::start(3, &[]);
        let servers = [hide_behind_balancer(&guarded.cluster, &namespaces).await.to_string()];
        let trust =
            runnel_client::Tls::with_authority(guarded.cluster.certificates().join("ca.pem")).unwrap();
        let clients = guarded.stranger().servers(&servers).tls(trust.expecting(NODE_NAME));
        let clients = clients.token(guarded.token("agent", &talk("")));
        // This one has a node's certificate and no token, as the HTTP layer does.
        let asker = guarded.cluster.builder().servers(&servers);
        survive_faults(&mut guarded.cluster, clients, asker).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_asked_through_a_balancer_that_gives_every_other_connection_to_a_frozen_one() {
    isolated(async |namespaces| {
        let cluster = Cluster::start(3);
        let frozen = TcpListener::bind((CLIENT_IP, 0)).unwrap();
        let balancer = balancer::start(&[cluster.address(NodeId(1)), frozen.local_addr().unwrap()]).await;
        let asked = cluster.address(NodeId(2));
        namespaces.cut(CLIENT_IP, asked.ip());
        let asker = cluster.builder().servers([balancer.to_string()]);
        assert_eq!(asker.node_status(&asked.to_string()).await.unwrap().node, 2);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_work_through_a_balancer() {
    isolated(async |namespaces| {
        let cluster = Cluster::start(3);
        let balancer = hide_behind_balancer(&cluster, &namespaces).await;
        let command = async |words: &str| run(&mut runnel(&format!("{words} -s {balancer} --json"))).await;
        command("cluster wait").await.ok();
        assert_eq!(command("cluster status").await.json()["healthy"], true);
        for node in cluster.nodes() {
            assert_eq!(
                command(&format!("node status {}", cluster.address(node))).await.json()["node"],
                node.0
            );
        }
        let client = cluster.builder().servers([balancer.to_string()]).connect().await.unwrap();
        for shard in shards(&client).await {
            let name = names_in(&client, shard, "default", "chat").next().unwrap();
            command(&format!("send {name} hello")).await.ok();
            assert_eq!(read_all(&client, &name).await[0].body, "hello");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn holds_move_to_a_relay_and_back_and_see_each_message_once() {
    isolated(async |namespaces| {
        let cluster = Cluster::start(3);
        let client = cluster.client().await;
        let mut holds = Vec::new();
        for shard in shards(&client).await {
            let name = names_in(&client, shard, "default", "chat").next().unwrap();
            holds.push((client.attach(&name).await.unwrap(), name));
        }
        // Sends to every shard, and then returns one of node 1's counters.
        let mut exchange = async |bytes, counter: &str| {
            for (hold, name) in &mut holds {
                let bodies = [random_body(bytes), random_body(bytes)];
                let sent = try_join_all(bodies.iter().map(|body| client.send(&*name, body.clone()))).await;
                for (position, body) in sent.unwrap().into_iter().zip(bodies) {
                    let message = next(hold).await;
                    assert!(message.position == position && message.body == body && message.round == 0);
                }
            }
            cluster.status(NodeId(1)).await.counters[counter]
        };
        exchange(100, "relays").await;
        for node in cluster.others(NodeId(1)) {
            namespaces.cut(CLIENT_IP, cluster.address(node).ip());
        }
        until("node 1 has relayed messages", async || exchange(1_000_000, "relayed_bytes").await > 4_000_000)
            .await;

        namespaces.heal();
        until("the client is back on the direct path", async || {
            exchange(100, "relayed_connections").await == 0
        })
        .await;
        exchange(100, "relays").await;
    })
    .await;
}

/// Node 1 cannot reach node 3, so its gateway needs a relay, and whatever it relays itself needs a second one.
#[tokio::test(flavor = "multi_thread")]
async fn http_and_clients_are_served_by_a_node_that_cannot_reach_a_leader() {
    isolated(async |namespaces| {
        let (cluster, http) = web::watched_cluster(3);
        let [near, far] = [NodeId(1), NodeId(3)].map(|node| cluster.address(node));
        let client = cluster.client().await;
        namespaces.cut(near.ip(), far.ip());
        namespaces.cut(far.ip(), near.ip());
        // A gateway's client dials from the clients' address, like this test.
        namespaces.cut(CLIENT_IP, far.ip());
        let mut socket = Socket::greet(near, Hello { relay_to: 3, ..hello() });
        assert_eq!(welcomer(&mut socket), 3);
        for shard in shards(&client).await {
            let name = names_in(&client, shard, "default", "chat").next().unwrap();
            let route = format!("/v1/topics/default/{name}");
            let is_stored = async || {
                let response = web::request(
                    http[0],
                    &format!("PUT {route}"),
                    &[("Content-Type", "text/plain")],
                    "hello",
                );
                response.is_ok_and(|response| response.status < 300)
            };
            until("the gateway has stored the message", is_stored).await;
            let read = async || {
                web::request(http[0], &format!("GET {route}"), &[], "").ok().filter(|it| it.status == 200)
            };
            assert_eq!(until_some("the gateway reads it", read).await.body, "hello");
        }
    })
    .await;
}

fn welcomer(socket: &mut Socket) -> u32 {
    socket.expect(|event| if let event::Kind::Welcome(welcome) = event { Some(welcome.node) } else { None })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_lends_a_client_no_rights() {
    let guarded = Guarded::start(3, &[]);
    let to_node_2 = |hello| guarded.greet(&Hello { relay_to: 2, ..hello });
    to_node_2(hello()).expect_fatal(Code::Unauthenticated);
    to_node_2(hello_with("forged")).expect_fatal(Code::Unauthenticated);

    let token = guarded.token("agent", &talk("mine/"));
    let mut socket = to_node_2(hello_with(&token));
    assert_eq!(welcomer(&mut socket), 2);
    socket.request(request::Kind::Status(Default::default()));
    socket.expect_fatal(Code::Forbidden);

    // What follows the `Hello` is a client's frames, so a node's preamble is nonsense there.
    let mut socket = to_node_2(hello_with(&token));
    welcomer(&mut socket);
    socket.write(&Caller::Node.preamble());
    socket.expect_fatal(Code::BadFrame);

    let counters = async || guarded.cluster.status(NodeId(1)).await.counters;
    until("both relays are counted", async || counters().await["relays"] == 2).await;
    assert_eq!(counters().await["relay_failures"], 0, "a stranger has made the relay dial");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_reaches_only_the_member_that_is_named() {
    let mut cluster = Cluster::start(3);
    let (relay, target) = (cluster.address(NodeId(1)), cluster.address(NodeId(3)));
    assert_eq!(welcomer(&mut Socket::greet(relay, Hello { relay_to: 9, ..hello() })), 1);
    assert_eq!(welcomer(&mut Socket::greet(relay, Hello { relay_to: 3, relay_hops: 2, ..hello() })), 1);
    Socket::greet(relay, Hello { relay_to: 3, cluster_id: 1, ..hello() }).expect_fatal(Code::WrongCluster);

    // Node 2 now answers at node 3's address.
    cluster.kill(NodeId(3)).unwrap();
    let (listener, other) = (TcpListener::bind(target).unwrap(), cluster.address(NodeId(2)));
    listener.set_nonblocking(true).unwrap();
    tokio::spawn(balancer::serve(tokio::net::TcpListener::from_std(listener).unwrap(), vec![other]));
    let mut socket = Socket::greet(relay, Hello { relay_to: 3, ..hello() });
    let first = socket.expect(|event| Some(event.clone()));
    assert!(matches!(&first, event::Kind::Fatal(error) if error.code() == Code::Unavailable), "{first:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn relayed_connections_count_against_the_limit_on_connections() {
    let cluster = Cluster::start_with(3, |options| options.serve_args.push("--max-connections=20".into()));
    let relayed = || {
        let mut socket = Socket::greet(cluster.address(NodeId(1)), Hello { relay_to: 2, ..hello() });
        let first = socket.expect(|event| Some(event.clone()));
        matches!(first, event::Kind::Welcome(_)).then_some(socket)
    };
    let held: Vec<Socket> = std::iter::from_fn(relayed).take(20).collect();
    assert!((5..=10).contains(&held.len()), "{} were relayed, and each counts twice", held.len());
    drop(held);
    until("the places are free again", async || relayed().is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_tells_the_leader_that_a_worker_has_hung_up() {
    count_a_death_behind_a_relay(&[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_tells_the_leader_that_a_worker_has_hung_up_in_the_middle_of_a_frame() {
    count_a_death_behind_a_relay(&[0, 0, 1, 0, 10]).await;
}

/// A leader that stalls for a moment counts no death, so workers die until one has counted.
async fn count_a_death_behind_a_relay(last_bytes: &[u8]) {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut names = (0..).map(|number| format!("job-{number}"));
    let has_counted = async || {
        let name = names.next().unwrap();
        client.send(name.as_str(), "poison").await.unwrap();
        let shard = client.locate(name.as_str()).unwrap().shard;
        let leader = cluster.leader(shard).await;
        let hello = Hello { relay_to: leader.0, ..hello() };
        let socket = Socket::greet(cluster.address(cluster.others(leader)[0]), hello.clone());
        let borrow = call::Kind::Attach(Attach { loan: Some(Loan::default()), ..Attach::default() });
        let mut session = wire::Session::over(socket, hello, shard, "default");
        session.call(&name, 0, borrow).unwrap();
        session.socket.write(last_bytes);
        drop(session);
        tokio::time::sleep(2 * QUIET).await;
        group(&client, name.as_str()).await.paused.unwrap().attempts == 1
    };
    until("a death is counted", has_counted).await;
}

/// The test plays the first of two relays, which either fails or reports that its worker has hung up.
#[tokio::test(flavor = "multi_thread")]
async fn a_second_relay_does_not_take_the_first_one_s_failure_for_a_worker_s_death() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let mut names = (0..).map(|number| format!("job-{number}"));
    let mut attempts_after_a_close = async |says_hung_up| {
        let name = names.next().unwrap();
        client.send(name.as_str(), "work").await.unwrap();
        let shard = client.locate(name.as_str()).unwrap().shard;
        let leader = cluster.leader(shard).await;
        let hello = Hello { relay_to: leader.0, relay_hops: 1, ..hello() };
        let socket = Socket::greet(cluster.address(cluster.others(leader)[0]), hello.clone());
        let borrow = call::Kind::Attach(Attach { loan: Some(Loan::default()), ..Attach::default() });
        let mut session = wire::Session::over(socket, hello, shard, "default");
        session.call(&name, 0, borrow).unwrap();
        if says_hung_up {
            session.socket.request(request::Kind::HungUp(Default::default()));
        }
        drop(session);
        tokio::time::sleep(2 * QUIET).await;
        group(&client, name.as_str()).await.paused.unwrap().attempts
    };
    until("a death is counted", async || attempts_after_a_close(true).await == 1).await;
    assert_eq!(attempts_after_a_close(false).await, 0);
}

/// The test plays the first of two relays, whose report repeats the connection's `Hello`.
#[tokio::test(flavor = "multi_thread")]
async fn a_second_relay_passes_on_a_death_in_a_frame_although_the_token_has_expired() {
    let guarded = Guarded::start(3, &[]);
    let good = guarded.token("agent", &talk("mine/"));
    let expired = guarded.signer.sign("agent", SystemTime::now() - LONG, &talk("mine/")).unwrap();
    for (relay_id, token) in [(1, &good), (2, &expired)] {
        let hello = Hello { relay_to: 2, relay_hops: 1, ..hello_with(&good) };
        let mut relayed = guarded.greet(&Hello { relay_id, ..hello.clone() });
        assert_eq!(welcomer(&mut relayed), 2);
        let report = Hello { hung_up_of: relay_id, access_token: token.clone(), ..hello };
        let code = guarded.greet(&report).expect(|event| match event {
            event::Kind::Fatal(error) => Some(error.code()),
            _ => None,
        });
        assert_eq!(code, Code::Unavailable, "the report of a death is refused with {code:?}");
        relayed.expect_fatal(Code::Unavailable);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_s_report_makes_no_relay_dial() {
    let guarded = Guarded::start(3, &[]);
    for relay_hops in [0, 1] {
        let stranger = guarded.greet(&Hello { relay_to: 2, relay_hops, hung_up_of: 7, ..hello() });
        // A relay that had dialled would pass on the target's answer.
        assert_eq!(stranger.drain_to_end(), []);
    }
}

/// A client that does not read leaves its backlog with the target, which stops delivering.
#[tokio::test(flavor = "multi_thread")]
async fn a_relay_pushes_back_instead_of_buffering() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let body = random_body(1_000_000);
    for _ in 0..20 {
        client.send("chat", body.clone()).await.unwrap();
    }
    let shard = client.locate("chat").unwrap().shard;
    let leader = cluster.leader(shard).await;
    let [relay, _] = cluster.others(leader);
    let hello = Hello { relay_to: leader.0, ..hello() };
    let socket = Socket::greet(cluster.address(relay), hello.clone());
    let mut session = wire::Session::over(socket, hello, shard, "default");
    let token = session.attach("chat", runnel_client::limits::MAX_WINDOW);
    let relayed = async || cluster.status(relay).await.counters["relayed_bytes"];
    throughout(QUIET, async || assert!(relayed().await < 12_000_000)).await;
    assert!((0..8).all(|_| session.delivery(token).body == body));
}

/// A caller with a node's certificate is exempt from the limit, so this fails if the relay shows its own.
#[tokio::test(flavor = "multi_thread")]
async fn the_target_applies_its_own_limit_to_a_relayed_client() {
    let guarded = Guarded::start(3, &["--max-connections=12"]);
    let token = guarded.token("agent", &talk(""));
    let first_event = |node, relay_to| {
        let trust =
            runnel_client::Tls::with_authority(guarded.cluster.certificates().join("ca.pem")).unwrap();
        let mut socket = Socket::connect_with(guarded.cluster.address(node), Some(trust));
        socket.write(&Caller::Client.preamble());
        socket.request(request::Kind::Hello(Hello { relay_to, ..hello_with(&token) }));
        (socket.expect(|event| Some(event.clone())), socket)
    };
    // The harness's own last connection may still count at first.
    let mut held = Vec::new();
    let is_full = async || {
        held.extend(
            Some(first_event(NodeId(2), 0)).filter(|(event, _)| matches!(event, event::Kind::Welcome(_))),
        );
        held.len() == 12
    };
    until("node 2 has all the clients that it may", is_full).await;
    let (event, _) = first_event(NodeId(1), 2);
    assert!(
        matches!(&event, event::Kind::Fatal(error) if error.message.contains("--max-connections")),
        "{event:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_name_is_stale_everywhere_is_reached_at_the_address_of_its_links() {
    isolated(async |namespaces| {
        let root = tempfile::tempdir().unwrap();
        let hosts = root.path().join("hosts");
        std::fs::write(&hosts, "127.0.0.11 n1.test\n127.0.0.12 n2.test\n127.0.0.13 n3.test\n").unwrap();
        namespaces.use_hosts(&hosts);
        let serve = |node: u32, ip: &str| {
            let place = format!("--data {node} --listen {ip}:7400 --advertise n{node}.test:7400");
            let words = format!("serve {place} --shards 4 --peers n1.test:7400,n2.test:7400,n3.test:7400");
            Running::start(runnel(&words).current_dir(&root))
        };
        let (_one, _two, three) = (serve(1, "127.0.0.11"), serve(2, "127.0.0.12"), serve(3, "127.0.0.13"));
        found("n1.test:7400").await;
        let wait = async || run(&mut runnel("cluster wait -s n1.test:7400")).await.ok();
        wait().await;
        let builder = Client::builder().servers(["n1.test:7400"]).deadline(PATIENCE);
        let client = builder.clone().connect().await.unwrap();
        let mut traffic = Traffic::between(client.clone(), client, 1).await;

        drop(three);
        let _three = serve(3, "127.0.0.23");
        let leads = async || {
            let status = builder.node_status("n3.test:7400").await.unwrap_or_default();
            status.replicas.iter().any(|replica| replica.shard != 0 && replica.role() == ReplicaRole::Leader)
        };
        until("node 3 is reached, and leads a shard", leads).await;
        traffic.until_moving().await;
        traffic.finish().await;
    })
    .await;
}

/// Starts a balancer for `node` that keeps a connection waiting for ever if `is_stuck` says so of its first bytes.
async fn start_sticking_balancer(
    node: SocketAddr,
    mut is_stuck: impl FnMut(&[u8]) -> bool + Send + 'static,
) -> SocketAddr {
    let listener = tokio::net::TcpListener::bind((CLIENT_IP, 0)).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let mut stuck = Vec::new();
        while let Ok((mut caller, _)) = listener.accept().await {
            let mut first = [0; 256];
            let length = caller.peek(&mut first).await.unwrap_or(0);
            if is_stuck(&first[..length]) {
                stuck.push(caller);
                continue;
            }
            tokio::spawn(async move {
                let mut node = tokio::net::TcpStream::connect(node).await?;
                tokio::io::copy_bidirectional(&mut caller, &mut node).await
            });
        }
    });
    address
}

/// Whether these bytes begin a question for one node, whose `Hello` claims the highest version of the description.
fn is_question(first: &[u8]) -> bool {
    first.windows(8).any(|bytes| bytes == b"\xff\xff\xff\xff\xff\xff\xff\x0f")
}

#[tokio::test(flavor = "multi_thread")]
async fn status_finds_a_node_although_the_balancer_chooses_a_frozen_one_at_first() {
    let cluster = Cluster::start(1);
    cluster.client().await;
    let mut has_asked = false;
    let is_stuck = move |first: &[u8]| {
        let had_asked = has_asked;
        has_asked |= is_question(first);
        !had_asked
    };
    let balancer = start_sticking_balancer(cluster.address(NodeId(1)), is_stuck).await;
    run(&mut runnel(&format!("cluster status -s {balancer}"))).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_needs_only_the_balancer_s_address() {
    isolated(async |namespaces| {
        let (mut cluster, ..) = disasters::set(3, 1).await;
        let (id, survivor) = (cluster.description().await.id, cluster.address(NodeId(1)));
        for node in [NodeId(2), NodeId(3)] {
            cluster.kill(node).unwrap();
        }
        let balancer = balancer::start(&[survivor]).await;
        namespaces.cut(CLIENT_IP, survivor.ip());
        let operate = async |words: &str| run(&mut runnel(&format!("{words} --servers {balancer}"))).await;
        let salvage = async || {
            let words = format!("cluster salvage --lost 2,3 --accept-data-loss {id:016x} --ignore-backups");
            let ended = operate(&words).await;
            (ended.status != Some(disasters::REFUSED)).then_some(ended)
        };
        until_some("the lost nodes have been silent", salvage).await.ok();
        operate("send chat hello --deadline 55s").await.ok();
    })
    .await;
}
