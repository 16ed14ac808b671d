//! Access tokens over time: expiry, renewal, the rotation of keys, and what the logs keep of them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use runnel_auth::{KeySet, Signer};
use runnel_client::{Code, NodeId, Pool};
use runnel_proto::wire::{Renewed, event, request};
use rustix::process::Signal;

use crate::harness::guarded::{Guarded, LONG, SHARD, hello_with, sign, talk};
use crate::harness::program::{Running, run, runnel};
use crate::harness::wire::{Socket, send};
use crate::harness::*;

/// Long enough to connect on a busy machine.
const SHORT: Duration = Duration::from_secs(5);

fn renew(socket: &mut Socket, token: String) -> Renewed {
    socket.request(request::Kind::Renew(token));
    socket
        .expect(|event| if let event::Kind::Renewed(renewed) = event { Some(renewed.clone()) } else { None })
}

/// In the folder with the keys, where it finds them by their usual names.
fn command(guarded: &Guarded, words: &str) -> Command {
    let mut command = runnel(words);
    command.current_dir(&guarded.folder).env("RUNNEL_SERVERS", guarded.cluster.servers());
    guarded.cluster.introduce_to(&mut command);
    command
}

async fn until_logged(guarded: &Guarded, words: &str, times: usize) {
    let count = |node| fs::read_to_string(guarded.cluster.log(node)).unwrap().matches(words).count();
    until(words, async || guarded.cluster.nodes().all(|node| count(node) >= times)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_connection_ends_with_its_token_unless_that_is_renewed() {
    let guarded = Guarded::start(1, &[]);
    let (started, short) = (SystemTime::now(), sign(&guarded.signer, "alice", SHORT, &talk("a")));
    let [mut idle, mut mistaken, mut renewed] =
        [(); 3].map(|()| guarded.session(&hello_with(&short), SHARD, ""));
    let token = renewed.attach("a", 0);
    let answer = renew(&mut renewed.socket, guarded.token("alice", &talk("")));
    assert!(answer.refused.is_none() && answer.expires_in > millis(LONG / 2));
    let answer = renew(&mut mistaken.socket, sign(&Signer::generate(), "alice", LONG, &talk("")));
    assert!(answer.refused.unwrap().code() == Code::Unauthenticated && answer.expires_in < millis(2 * SHORT));
    idle.attach("a-idle", 0);

    mistaken.socket.expect_fatal(Code::TokenExpired);
    assert!(started.elapsed().unwrap() >= SHORT);
    assert_eq!(group(&guarded.cluster.client().await, "a-idle").await.holder, None);
    idle.socket.expect_fatal(Code::TokenExpired);
    renewed.call("b", 0, send("")).unwrap();
    renewed.call("a", 0, send("still held")).unwrap();
    assert_eq!(renewed.delivery(token).body, "still held");

    renewed.socket.request(request::Kind::Renew(guarded.token("bob", &talk(""))));
    renewed.socket.expect_fatal(Code::Unavailable);
}

#[tokio::test(flavor = "multi_thread")]
async fn holds_and_pools_end_when_a_token_that_is_not_renewed_expires() {
    let guarded = Guarded::start(3, &[]);
    let client = guarded.client(&sign(&guarded.signer, "alice", SHORT, &talk(""))).await;
    let (mut hold, mut worker) = (client.attach("a").await.unwrap(), client.join(Pool::new()).unwrap());
    assert_eq!(in_time("the hold's end", hold.next()).await.unwrap_err().code(), Code::TokenExpired);
    assert_eq!(in_time("the member's end", worker.next()).await.unwrap_err().code(), Code::TokenExpired);
    assert_refused(client.send("a", "").await, Code::TokenExpired);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_provider_keeps_conversations_going_through_expiries_and_a_failover() {
    let mut guarded = Guarded::start(3, &[]);
    let (signer, asked) =
        (Signer::from_pem(guarded.signer.to_pem().as_bytes()).unwrap(), Arc::new(AtomicU64::new(0)));
    let count = asked.clone();
    let provide = move || {
        // Once, the issuer is down.
        let is_down = count.fetch_add(1, Ordering::Relaxed) == 1;
        std::future::ready(if is_down { Err("down") } else { Ok(sign(&signer, "alice", SHORT, &talk(""))) })
    };
    let client = guarded.stranger().token_provider(provide).connect().await.unwrap();
    let mut traffic = Traffic::between(client.clone(), client, 8).await;
    throughout(SHORT + QUIET, async || traffic.until_moving().await).await;
    guarded.cluster.kill(NodeId(1)).unwrap();
    throughout(SHORT + QUIET, async || traffic.until_moving().await).await;
    traffic.finish().await;
    assert!(asked.load(Ordering::Relaxed) >= 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_rotate_under_traffic() {
    let guarded = Guarded::start(3, &[]);
    let file = guarded.folder.path().join("token");
    let issue = async |flags: &str| {
        let token =
            run(&mut command(&guarded, &format!("token create alice --send --consume {flags}"))).await.ok();
        fs::write(file.with_extension("new"), &token).unwrap();
        fs::rename(file.with_extension("new"), &file).unwrap();
        token.trim().to_owned()
    };
    let old = issue("").await;
    let client = guarded.stranger().token_file(&file).connect().await.unwrap();
    let mut traffic = Traffic::between(client.clone(), client, 8).await;
    let mut stale = guarded.client(&old).await.attach("stale").await.unwrap();

    let keys = fs::read(guarded.keys_file()).unwrap();
    fs::write(guarded.keys_file(), &keys[..keys.len() / 2]).unwrap();
    until_logged(&guarded, "keeping the old token keys", 1).await;
    guarded.client(&old).await.send("stale", "still good").await.unwrap();
    assert_eq!(next(&mut stale).await.body, "still good");
    fs::write(guarded.keys_file(), keys).unwrap();

    let new = run(&mut command(&guarded, "token add-key --signing-key next.pem")).await.ok();
    until_logged(&guarded, new.trim(), 1).await;
    issue("--signing-key next.pem").await;
    traffic.until_moving().await;
    run(&mut command(&guarded, &format!("token remove-key {}", guarded.signer.id()))).await.ok();
    assert_eq!(run(&mut command(&guarded, "token keys")).await.ok(), new);

    assert_eq!(in_time("the hold's end", stale.next()).await.unwrap_err().code(), Code::Unauthenticated);
    assert_eq!(guarded.stranger().token(old).connect().await.unwrap_err().code(), Code::Unauthenticated);
    traffic.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_removed_through_a_link_leaves_the_file_that_nodes_read() {
    let guarded = Guarded::start(1, &[]);
    std::os::unix::fs::symlink(guarded.keys_file(), guarded.folder.path().join("link.json")).unwrap();
    fs::set_permissions(guarded.keys_file(), fs::Permissions::from_mode(0o640)).unwrap();
    let id = guarded.signer.id();
    run(&mut command(&guarded, &format!("token remove-key --token-keys link.json {id}"))).await.ok();
    assert!(!fs::read_to_string(guarded.keys_file()).unwrap().contains(id));
    assert_eq!(fs::metadata(guarded.keys_file()).unwrap().permissions().mode() & 0o777, 0o640);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_changes_the_very_file_of_keys_so_that_its_owner_and_access_list_stay() {
    let guarded = Guarded::start(1, &[]);
    fs::hard_link(guarded.keys_file(), guarded.folder.path().join("same.json")).unwrap();
    let token = async |words: &str| run(&mut command(&guarded, &format!("token {words}"))).await.ok();
    let next = token("add-key --signing-key next.pem").await;
    token(&format!("remove-key -- {}", guarded.signer.id())).await;
    assert_eq!(token("keys --token-keys same.json").await, next);
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_of_the_keys_at_the_same_moment_all_take_effect() {
    let folder = tempfile::tempdir().unwrap();
    let token = async |words: String| run(runnel(&format!("token {words}")).current_dir(&folder)).await.ok();
    let mut key = token("add-key".into()).await;
    for round in 0..30 {
        let (added, _) = tokio::join!(
            token(format!("add-key --signing-key {round}.pem")),
            token(format!("remove-key -- {key}"))
        );
        assert_eq!(token("keys".into()).await, added);
        key = added;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_take_a_token_from_a_flag_a_variable_or_a_file() {
    let guarded = Guarded::start(1, &[]);
    let of = |words: &str| command(&guarded, words);
    let alice = run(&mut of("token create alice --send --consume --prefix alice/")).await.ok();
    let ops = run(&mut of("token create ops --admin --topic '*'")).await.ok();
    fs::write(guarded.folder.path().join("ops"), ops).unwrap();
    run(&mut of(&format!("send alice/1 hi --token {alice}"))).await.ok();
    assert!(run(of("read alice/1").env("RUNNEL_TOKEN", &alice)).await.ok().contains("hi"));
    run(&mut of("send alice/1 hi")).await.failed(3, "UNAUTHENTICATED");
    run(of("send bob/1 hi").env("RUNNEL_TOKEN", &alice))
        .await
        .failed(3, "does not grant send on the channel");
    let status = format!("node status {}", guarded.cluster.servers());
    run(of(&status).env("RUNNEL_TOKEN", &alice)).await.failed(3, "FORBIDDEN");
    run(of("cluster status").env("RUNNEL_TOKEN", &alice)).await.failed(3, "FORBIDDEN");
    run(of("cluster wait").env("RUNNEL_TOKEN", &alice)).await.failed(3, "FORBIDDEN");
    run(of(&status).env("RUNNEL_TOKEN_FILE", "ops")).await.ok();
    run(&mut of("cluster status --token-file ops")).await.ok();
    assert!(!run(of("send --help").env("RUNNEL_TOKEN", &alice)).await.ok().contains(alice.trim()));
    run(&mut of("token create alice --send --prefix ''")).await.failed(1, "--prefix is empty");
    run(&mut of("token create alice --send --prefix alice")).await.failed(1, "would also cover alice2");
    run(&mut of("token create alice --send --starts-with alice")).await.ok();
    run(&mut of("serve --data never --token-keys signing-key.pem")).await.failed(1, "not a JSON Web Key Set");
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_wait_gives_up_on_a_token_only_if_no_node_accepts_it() {
    let mut guarded = Guarded::start(3, &[]);
    let (odd, other_keys) = (NodeId(3), guarded.folder.path().join("other-keys.json"));
    let mut keys = KeySet::default();
    keys.add(&Signer::generate());
    fs::write(&other_keys, keys.to_json()).unwrap();
    guarded.cluster.kill(odd).unwrap();
    let usual = guarded.cluster.command(odd);
    let args =
        usual.get_args().map(|arg| if arg == guarded.keys_file() { other_keys.as_os_str() } else { arg });
    let node = Running::start(Command::new(usual.get_program()).args(args));

    let ops = run(&mut command(&guarded, "token create ops --admin --topic '*'")).await.ok();
    let mut wait = Running::start(&mut command(&guarded, &format!("cluster wait --token {ops}")));
    wait.read_errors_until(&format!(
        "waiting: node {odd} at {} refuses the token",
        guarded.cluster.address(odd)
    ));

    node.signal(Signal::STOP);
    let forged = sign(&Signer::generate(), "ops", LONG, &talk(""));
    let mut wait = command(&guarded, &format!("cluster wait --timeout 30s --token {forged}"));
    run(&mut wait).await.failed(3, "UNAUTHENTICATED");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_most_verbose_logs_have_no_token_key_or_message() {
    const BODY: &str = "the-body-is-private";
    let mut guarded = Guarded::start(3, &[]);
    guarded.cluster.kill(NodeId(1)).unwrap();
    let node = Running::start(guarded.cluster.command(NodeId(1)).env("RUNNEL_LOG", "trace"));
    let (good, short) =
        (guarded.token("alice", &talk("a")), sign(&guarded.signer, "alice", SHORT, &talk("a")));
    let forged = sign(&Signer::generate(), "alice", LONG, &talk("a"));
    let leads = async || {
        guarded.cluster.status(NodeId(1)).await.replicas.iter().any(|it| it.shard != 0 && it.leader == 1)
    };
    let mut expiring = until_some("the node takes clients", async || {
        guarded.cluster.status(NodeId(1)).await;
        Some(guarded.greet(&hello_with(&short)))
    })
    .await;
    renew(&mut expiring, forged.clone());
    until("the node leads a shard", leads).await;

    let client = guarded.client(&good).await;
    for name in (0..20).map(|number| format!("a-{number}")) {
        let header = runnel_client::Header { name: "h".into(), value: BODY.into() };
        client.send_with_headers(&name, BODY, vec![header]).await.unwrap();
        assert_eq!(next(&mut client.attach(&name).await.unwrap()).await.body, BODY);
        assert_refused(client.send(format!("b{name}"), BODY).await, Code::Forbidden);
    }
    assert!(!format!("{client:?} {:?}", guarded.stranger().token(&good)).contains(&good));
    guarded.greet(&hello_with(&forged)).expect_fatal(Code::Unauthenticated);
    let mut garbled = guarded.greet(&hello_with(&good));
    garbled.write(&[&[0, 0, 1, 0][..], format!("{BODY}{good}").as_bytes()].concat());
    garbled.expect_fatal(Code::BadFrame);
    expiring.expect_fatal(Code::TokenExpired);
    let private = guarded.signer.to_pem();
    fs::write(guarded.keys_file(), format!("{private:?}")).unwrap();
    let mut node = node;
    let mut log = node.read_errors_until("keeping the old token keys");
    node.signal(rustix::process::Signal::TERM);
    log += &node.end().await.stderr;

    assert!(log.contains("DEBUG") && log.contains("refused a client"), "{log}");
    let secrets = [&good, &short, &forged].into_iter().flat_map(|token| token.split('.').skip(1));
    for secret in secrets.chain([BODY, private.lines().nth(1).unwrap()]) {
        let (start, bytes) = (&secret[..BODY.len()], &secret.as_bytes()[..BODY.len()]);
        let in_hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        for form in [start, &in_hex, format!("{bytes:?}").trim_matches(['[', ']'])] {
            assert!(!log.contains(form), "{form} is in:\n{log}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_takes_only_its_issuer_s_tokens_for_its_audience() {
    let guarded = Guarded::start(1, &["--token-issuer=login,ops", "--token-audience=production"]);
    let send_with = async |flags: &str| {
        let token = run(&mut command(&guarded, &format!("token create alice --send {flags}"))).await.ok();
        run(command(&guarded, "send chat hi").env("RUNNEL_TOKEN", token)).await
    };
    send_with("--issuer ops --audience production").await.ok();
    send_with("--audience production").await.failed(3, "--token-issuer");
    send_with("--issuer ops --audience staging").await.failed(3, "--token-audience");
    run(&mut runnel("serve --data never --token-issuer ops")).await.failed(1, "need --token-keys");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_file_and_an_authority_may_begin_with_a_byte_order_mark() {
    let guarded = Guarded::start(1, &[]);
    let authority = fs::read_to_string(guarded.cluster.certificates().join("ca.pem")).unwrap();
    let utf_16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for save in [|text: &str| Vec::from(text), utf_16] {
        for (file, text) in [("token", &guarded.token("alice", &talk(""))), ("authority", &authority)] {
            fs::write(guarded.folder.path().join(file), save(&format!("\u{feff}{text}\r\n"))).unwrap();
        }
        run(&mut command(&guarded, "send chat hi --token-file token --tls-ca authority")).await.ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_libraries_for_http_log_nothing_of_a_request() {
    use runnel_bench::cluster::{http_addresses, streams::Route};
    let mut guarded =
        Guarded::start_with(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    guarded.cluster.kill(NodeId(1)).unwrap();
    let node =
        Running::start(guarded.cluster.command(NodeId(1)).env("RUNNEL_LOG", "info,h2=debug,runnel=debug"));
    let route =
        Route { address: guarded.cluster.http(NodeId(1)).unwrap(), tls: guarded.cluster.tls(), http2: true };
    let mut connection = until_some("the node serves HTTP", async || route.connect().await.ok()).await;
    connection.ask("GET /healthz", &[], "").await.unwrap();
    drop(connection);
    node.signal(rustix::process::Signal::TERM);

    // The lines of `h2` would quote a malformed path, with its `access_token`.
    let log = node.end().await.stderr;
    assert!(log.contains("runnel") && !log.contains("h2::"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_cannot_give_a_consumer_s_answer_to_a_token_that_may_only_read() {
    use crate::harness::web::expect;
    use runnel_auth::Action::{Consume, Read};
    let guarded = Guarded::start_with(1, |options| {
        options.http = runnel_bench::cluster::http_addresses(&options.addresses).unwrap()
    });
    guarded.cluster.client().await.send("chat", "x").await.unwrap();
    let get = |status, action, known: &str| {
        let bearer = format!(
            "Bearer {}",
            guarded.token("ada", &[crate::harness::guarded::on_prefix(action, "default", "")])
        );
        let headers = [("Authorization", &bearer[..]), ("If-None-Match", known)];
        let answer = expect(
            status,
            guarded.cluster.http(NodeId(1)).unwrap(),
            "GET /v1/topics/default/chat",
            &headers,
            "",
        );
        answer.header("etag").unwrap().to_owned()
    };
    get(304, Read, &get(200, Read, &get(200, Consume, "\"none\"")));
}
