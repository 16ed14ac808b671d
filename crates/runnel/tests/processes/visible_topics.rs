//! A token is told only of the topics that its grants name.

use runnel_auth::{Action, Grant};
use runnel_client::{Client, Code, NodeId};
use runnel_proto::wire::{Cluster, Hello, event, request};

use crate::harness::guarded::{Guarded, hello_with, on_prefix};
use crate::harness::program::{run, runnel};
use crate::harness::wire::Socket;
use crate::harness::*;

fn on(topics: &[&str]) -> Vec<Grant> {
    topics.iter().map(|topic| on_prefix(Action::Admin, topic, "")).collect()
}

fn names(cluster: &Cluster) -> Vec<String> {
    cluster.topics.iter().map(|topic| topic.name.clone()).collect()
}

async fn with_topics() -> (Guarded, Client) {
    let guarded = Guarded::start(1, &[]);
    let operator = guarded.cluster.client().await;
    for name in ["chat", "chat.output", "payroll"] {
        operator.create_topic(topic(name)).await.unwrap();
    }
    (guarded, operator)
}

/// The topics in the next description, or difference, that a node sends.
fn told(socket: &mut Socket) -> Vec<String> {
    socket.expect(|event| match event {
        event::Kind::Welcome(welcome) => welcome.cluster.as_ref().map(names),
        event::Kind::Cluster(cluster) => Some(names(cluster)),
        event::Kind::ClusterDiff(diff) => diff.changed.as_ref().map(names),
        _ => None,
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn no_description_has_another_s_topic_and_a_wider_token_is_told_at_once() {
    let (guarded, operator) = with_topics().await;
    let token = |topics| guarded.token("ada", &on(topics));
    for takes_diffs in [false, true] {
        let mut socket = guarded.greet(&Hello { takes_diffs, ..hello_with(&token(&["chat"])) });
        assert_eq!(told(&mut socket), ["chat", "chat.output"]);
        operator.create_topic(topic("secret")).await.unwrap();
        assert_eq!(told(&mut socket), ["chat", "chat.output"]);
        operator.delete_topic("secret").await.unwrap();
        assert_eq!(told(&mut socket), ["chat", "chat.output"]);
        socket.request(request::Kind::Renew(token(&["chat", "payroll"])));
        assert_eq!(told(&mut socket), ["chat", "chat.output", "payroll"]);
    }
    let client = guarded.client(&token(&["payroll"])).await;
    assert_eq!(names(&client.describe().await.unwrap()), ["payroll"]);
    for name in ["chat", "absent"] {
        assert_refused(client.send((name, "a"), "").await, Code::Forbidden);
    }

    let mut purge = runnel("channel purge ada/");
    purge.env("RUNNEL_SERVERS", guarded.cluster.servers()).env("RUNNEL_TOKEN", token(&["payroll"]));
    let ended = run(purge.env("RUNNEL_TLS_CA", guarded.cluster.certificates().join("ca.pem"))).await;
    assert!(ended.status != Some(0) && ended.stderr.contains("not for all topics"), "{}", ended.stderr);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_comes_back_with_another_token_has_that_token_s_topics() {
    let (mut guarded, _) = with_topics().await;
    let file = guarded.folder.path().join("token");
    let steps: [(&[&str], &[&str]); 3] = [
        (&["payroll"], &["payroll"]),
        (&["chat"], &["chat", "chat.output"]),
        (&["*"], &["default", "streams", "chat", "chat.output", "payroll"]),
    ];
    let mut client = None;
    for (granted, seen) in steps {
        guarded.cluster.kill(NodeId(1)).unwrap();
        // A new key makes the client ask for a new token.
        let (signer, mut keys) = (runnel_auth::Signer::generate(), runnel_auth::KeySet::default());
        keys.add(&signer);
        std::fs::write(guarded.keys_file(), keys.to_json()).unwrap();
        guarded.signer = signer;
        std::fs::write(&file, guarded.token("ada", &on(granted))).unwrap();
        guarded.cluster.start_node(NodeId(1)).unwrap();
        let client = client.get_or_insert_with(|| guarded.stranger().token_file(&file).build().unwrap());
        until("the topics", async || client.ready().await.is_ok_and(|it| names(&it) == seen)).await;
    }
}
