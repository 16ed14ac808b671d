//! The rest of the extensions over HTTP: messages one by one, rights, and requests that make no sense.

use runnel_auth::{Action, Grant, Names};
use runnel_bench::cluster::http_addresses;
use runnel_client::{Header, NodeId, TopicChange};
use serde_json::json;

use crate::harness::guarded::Guarded;
use crate::harness::holder::{CHAT, EventSource, call, get, json, offset, post};
use crate::harness::web::{code, expect, watched_cluster};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn messages_keep_their_boundaries_bytes_and_headers_both_ways() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    let header = |name: &str, value: &'static [u8]| Header { name: name.into(), value: value.into() };
    let headers = vec![header("Trace", b"a\n1"), header("Trace", b"\xff")];
    client.send_with_headers("chat", &b"\xff\0"[..], headers).await.unwrap();
    client.send("chat", "").await.unwrap();
    client.send("chat", "a\r\n\"é").await.unwrap();

    let read = get(200, http[0], "format=messages");
    assert_eq!(read.header("content-type"), Some("application/json"));
    expect(204, http[0], "POST /v1/topics/default/copy?format=messages", &[], &read.body);
    let (sent, listed) = (read_all(&client, "chat").await, json(read));
    for (index, copy) in read_all(&client, "copy").await.iter().enumerate() {
        assert_eq!((&copy.body, &copy.headers), (&sent[index].body, &sent[index].headers));
        assert_eq!(listed[index]["position"], sent[index].position.to_string());
        assert_eq!(listed[index]["time"], sent[index].time);
    }
    assert_eq!(client.inspect("copy").await.unwrap().last.unwrap().seq, 3);
    assert_eq!(listed[0]["body_base64"], "/wA=");
    let headers = json!([{ "name": "Trace", "value": "a\n1" }, { "name": "Trace", "value_base64": "/w==" }]);
    assert_eq!(listed[0]["headers"], headers);

    let rest = format!("format=messages&offset={}", listed[1]["offset"].as_str().unwrap());
    let mut source = EventSource::open(http[0], &rest, None);
    assert_eq!(source.next("data").data, json!([listed[2]]));
    client.send("chat", "live").await.unwrap();
    assert_eq!(source.next("data").data[0]["body"], "live");
    assert_eq!(group(&client, "chat").await.holder, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_makes_no_sense_changes_nothing() {
    let (cluster, http) = watched_cluster(1);
    let (client, node) = (cluster.client().await, http[0]);
    client.set_topic(TopicChange { add_groups: vec!["audit".into()], ..topic("default") }).await.unwrap();
    post(node, "1");
    let held = offset(&get(200, node, "group=audit"));
    let position = held.split('.').next().unwrap();
    let before = json(get(200, node, "call=inspect"));
    for query in [
        "group=audit&offset=now",
        &format!("group=audit&offset={position}"),
        "group=audit&offset=",
        "group=audit&live=yes",
        "group=audit&format=xml",
        "group=audit&lease=999",
        "group=audit&lease=3600001",
        "group=",
        "call=dance",
    ] {
        get(400, node, query);
    }
    for query in [
        "commit",
        &format!("commit&position={position}"),
        &format!("commit&group=audit&offset={held}&position={position}"),
        &format!("attach&group=audit&offset={held}"),
        // These must not pass for an operator's.
        "suspend&for=ever&offset=",
        "suspend&for=ever&hold=",
        &format!("suspend&for=ever&offset={position}"),
        "suspend&for=ever&commit=true",
        "suspend&for=ever&group=",
        "suspend",
        "suspend&for=1&until=1",
    ] {
        call(400, node, query);
    }
    let commit = format!("{CHAT}?call=commit&group=audit&offset={held}");
    for method in ["GET", "HEAD", "PUT", "DELETE"] {
        expect(405, node, &format!("{method} {commit}"), &[], "");
    }
    expect(400, node, &format!("POST {commit}"), &[("Content-Type", "application/json")], "2");
    for bad in
        ["{}", "[{}]", r#"[{"body": "a", "body_base64": ""}]"#, r#"[{"body": "a"}, {"body_base64": "!"}]"#]
    {
        expect(400, node, &format!("POST {CHAT}?format=messages"), &[], bad);
    }
    expect(200, node, &format!("HEAD {CHAT}?group=audit"), &[], "");
    assert_eq!(code(get(404, node, "group=nobody")), "UNKNOWN_GROUP");
    assert_eq!(code(call(409, node, &format!("commit&offset={held}"))), "HOLD_LOST");
    assert_eq!(json(get(200, node, "call=inspect")), before);

    expect(204, node, &format!("POST {commit}"), &[], "");
    let groups = client.inspect("chat").await.unwrap().groups;
    assert_eq!(groups.iter().map(|group| group.unread).collect::<Vec<_>>(), [1, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_for_one_channel_holds_that_and_reaches_no_other() {
    let guarded =
        Guarded::start_with(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    let (client, node) = (guarded.cluster.client().await, guarded.cluster.http(NodeId(1)).unwrap());
    let token = |action, name: &str| {
        guarded.token(
            "tab",
            &[Grant { action, topic: "default".into(), names: Names::Channel(name.into()), group: None }],
        )
    };
    let ask = |status, token: &str, route: &str| {
        let (method, rest) = route.split_once(' ').unwrap();
        expect(status, node, &format!("{method} /v1/topics/default/{rest}&access_token={token}"), &[], "")
    };
    let [own, sender, admin] =
        [Action::Consume, Action::Send, Action::Admin].map(|action| token(action, "own"));
    client.send("own", "mine").await.unwrap();
    client.send("own2", "private").await.unwrap();
    let theirs = offset(&ask(200, &token(Action::Consume, "own2"), "GET own2?group=default"));
    let before = client.inspect("own2").await.unwrap();

    let routes = |name: &str, offset: &str| {
        let reads = ["group=default", "group=default&live=sse", "format=messages", "call=inspect"];
        let calls = ["commit", "suspend&for=ever", "resume", "fail", "detach"];
        let mut routes = Vec::from(reads.map(|query| format!("GET {name}?{query}")));
        routes.extend([format!("GET {name}?offset={offset}"), format!("POST {name}?call=attach")]);
        routes.extend(calls.map(|call| format!("POST {name}?call={call}&offset={offset}")));
        routes
    };
    for route in routes("own2", &theirs) {
        for (status, token) in [(401, ""), (403, &own), (403, &admin)] {
            ask(status, token, &route);
        }
    }
    ask(409, &own, &format!("GET own?offset={theirs}"));
    ask(409, &own, &format!("POST own?call=commit&offset={theirs}"));

    let mine = offset(&ask(200, &own, "GET own?group=default"));
    routes("own", &mine).iter().for_each(|route| drop(ask(403, &sender, route)));
    ask(403, &own, "POST own?format=messages");
    for (status, call) in [(200, "suspend&for=ever"), (204, "resume")] {
        ask(403, &own, &format!("POST own?call={call}"));
        ask(403, &admin, &format!("POST own2?call={call}"));
        ask(status, &admin, &format!("POST own?call={call}"));
        ask(status, &own, &format!("POST own?call={call}&offset={mine}"));
    }
    ask(204, &own, &format!("POST own?call=commit&offset={mine}"));
    assert_eq!(client.inspect("own2").await.unwrap(), before);
}
