//! Writing and reading over HTTP, where the protocol's own suite, in `tests/compat/`, does not look.

use std::thread;
use std::time::Duration;

use runnel_client::{Code, Header, NodeId, TopicChange};

use crate::harness::web::{Scrape, code, expect, request, watched_cluster};
use crate::harness::*;

const TEXT: (&str, &str) = ("Content-Type", "text/plain");
const JSON: (&str, &str) = ("Content-Type", "application/json");
const NEXT: &str = "stream-next-offset";

fn producer<'h>(epoch: &'h str, seq: &'h str) -> [(&'h str, &'h str); 4] {
    [TEXT, ("Producer-Id", "worker"), ("Producer-Epoch", epoch), ("Producer-Seq", seq)]
}

#[tokio::test(flavor = "multi_thread")]
async fn http_and_native_clients_share_a_topics_channels() {
    let (cluster, http) = watched_cluster(3);
    let client = cluster.client().await;
    let mut hold = client.attach("a/é ?").await.unwrap();
    let at = |method| format!("{method} /v1/topics/default/a/%C3%A9%20%3F");
    let posted = expect(204, http[0], &at("POST"), &[JSON], r#"[{"n": 1}, 2]"#);
    assert_eq!(next(&mut hold).await.body, r#"{"n": 1}"#);
    assert_eq!(posted.header(NEXT), Some(next(&mut hold).await.position.to_string().as_str()));

    let last = client.send("a/é ?", r#"3, {"forged": true}"#).await.unwrap();
    assert_eq!(expect(200, http[1], &at("GET"), &[], "").body, r#"[{"n": 1},2,"3, {\"forged\": true}"]"#);
    assert_eq!(code(expect(409, http[2], &at("POST"), &[TEXT], "4")), "OTHER_FORM");
    expect(204, http[2], &at("POST"), &[("Stream-Closed", "true")], "");
    assert_refused(client.send("a/é ?", "late").await, Code::ChannelClosed);

    assert_eq!(code(expect(409, http[0], &at("DELETE"), &[], "")), "UNREAD");
    take(&mut hold, &[last]).await;
    hold.commit(last).await.unwrap();
    expect(204, http[0], &at("DELETE"), &[], "");

    client.send("plain", "one ").await.unwrap();
    expect(204, http[0], "POST /v1/topics/default/plain", &[TEXT], "two");
    let read = expect(200, http[1], "GET /v1/topics/default/plain", &[], "");
    assert_eq!(
        (read.body.as_str(), read.header("content-type")),
        ("one two", Some("application/octet-stream"))
    );
    expect(204, http[2], "DELETE /v1/topics/default/plain?force=true", &[], "");
    assert!(!exists(&client, "plain").await);
    assert_eq!(Scrape::of(&http).sum("stream_requests_total{status=\"409\"}"), 2.0);
}

#[test]
fn if_match_requires_the_last_position() {
    let (_cluster, http) = watched_cluster(3);
    let post = |status, node: usize, tag: &str, body| {
        expect(status, http[node], "POST /v1/stream/doc", &[TEXT, ("If-Match", tag)], body)
    };
    let put = |status| expect(status, http[0], "PUT /v1/stream/doc", &[TEXT, ("If-None-Match", "*")], "");
    let created = put(201).header(NEXT).unwrap().to_owned();
    put(412);
    let first = post(204, 1, &format!("\"{created}\""), "a").header(NEXT).unwrap().to_owned();
    let stale = post(412, 2, &created, "x");
    assert_eq!(stale.header(NEXT), Some(first.as_str()));
    assert_eq!(code(stale), "WRONG_POSITION");
    post(204, 2, &first, "b");

    let etag = expect(200, http[0], "GET /v1/stream/doc", &[], "").header("etag").unwrap().to_owned();
    for wrong in ["\"wrong\"", "", "W/\"wrong\""] {
        post(412, 0, wrong, "x");
    }
    post(400, 0, &format!("{etag}, {etag}"), "x");
    post(204, 0, &etag, "c");
    post(412, 0, &etag, "x");
    post(204, 0, "*", "d");
    assert_eq!(expect(200, http[1], "GET /v1/stream/doc", &[], "").body, "abcd");

    for (status, precondition) in
        [(412, "If-Match"), (204, "If-None-Match"), (412, "If-None-Match"), (204, "If-Match")]
    {
        expect(status, http[0], "POST /v1/topics/default/doc", &[TEXT, (precondition, "*")], "a");
    }
    assert_eq!(expect(200, http[1], "GET /v1/topics/default/doc", &[], "").body, "aa");
}

#[test]
fn a_precondition_that_would_be_ignored_is_refused() {
    const DATE: &str = "Sat, 01 Jan 2000 00:00:00 GMT";
    let (_cluster, http) = watched_cluster(1);
    let at = |method: &str, query: &str| format!("{method} /v1/topics/default/doc{query}");
    expect(204, http[0], &at("POST", ""), &[TEXT], "a");
    let inspect = || expect(200, http[0], &at("GET", "?call=inspect"), &[], "").body;
    let before = inspect();
    for (route, precondition, body) in [
        (at("POST", ""), ("If-Unmodified-Since", DATE), "x"),
        (at("POST", ""), ("If-None-Match", "\"1-1\""), "x"),
        (at("PUT", "-2"), ("If-Match", "*"), ""),
        (at("PUT", "-2"), ("Stream-Seq", "1"), ""),
        (at("DELETE", "?force=true"), ("If-Match", "\"9-9\""), ""),
        (at("DELETE", "?force=true"), ("Producer-Epoch", "1"), ""),
        (at("POST", "?call=attach"), ("If-Match", "\"9-9\""), ""),
        (at("GET", "?group=default"), ("If-None-Match", "*"), ""),
        (at("GET", ""), ("If-Match", "\"9-9\""), ""),
        (at("GET", ""), ("If-Modified-Since", DATE), ""),
        (at("HEAD", ""), ("If-None-Match", "*"), ""),
        ("POST /api/suspend?topic=default&name=doc".into(), ("If-Match", "\"9-9\""), ""),
    ] {
        expect(400, http[0], &route, &[TEXT, ("Runnel-Console", "1"), precondition], body);
    }
    assert_eq!(inspect(), before);
    expect(304, http[0], &at("GET", ""), &[("If-None-Match", "*")], "");
    expect(200, http[0], &at("GET", ""), &[("If-None-Match", "\"old\""), ("If-Modified-Since", DATE)], "");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_expiry_takes_what_a_group_has_not_read() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.builder().connect().await.unwrap();
    let expiries =
        [("ttl", ("Stream-TTL", "1")), ("past", ("Stream-Expires-At", "2020-01-01T00:00:00+02:00"))];
    for (name, expiry) in expiries {
        expect(204, http[0], &format!("POST /v1/topics/default/{name}"), &[TEXT, expiry], "unread");
    }
    throughout(Duration::from_secs(3), async || {
        for (name, _) in expiries {
            expect(200, http[0], &format!("HEAD /v1/topics/default/{name}"), &[], "");
        }
    })
    .await;
    for (name, _) in expiries {
        let [message] = read_all(&client, name).await.try_into().unwrap();
        client.attach(name).await.unwrap().commit(message.position).await.unwrap();
        until_gone(&client, name).await;
    }
    expect(400, http[0], "PUT /v1/topics/default/long", &[("Stream-TTL", "86400")], "");
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_an_offset_nor_a_tag_carries_over_into_the_next_life() {
    let (_cluster, http) = watched_cluster(1);
    let ask = |status, method, query: &str, headers: &[_], body| {
        expect(status, http[0], &format!("{method} /v1/stream/again{query}"), headers, body)
    };
    ask(201, "PUT", "", &[TEXT], "old");
    let old = ask(200, "GET", "", &[], "");
    let (offset, tag) = (format!("?offset={}", old.header(NEXT).unwrap()), old.header("etag").unwrap());
    ask(304, "GET", "", &[("If-None-Match", tag)], "");
    ask(204, "DELETE", "", &[], "");
    ask(404, "GET", &offset, &[], "");
    ask(201, "PUT", "", &[TEXT], "new");
    assert_eq!(ask(200, "GET", "", &[("If-None-Match", tag)], "").body, "new");
    ask(204, "POST", "", &[TEXT], "er");
    assert_eq!(code(ask(410, "GET", &offset, &[], "")), "NOT_HELD");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_stream_comes_in_pages_and_only_the_last_says_that_it_is_closed() {
    let (_cluster, http) = watched_cluster(1);
    expect(201, http[0], "PUT /v1/stream/long", &[TEXT], "");
    let parts = ["a", "b", "c", "d", "e"].map(|letter| letter.repeat(1 << 20));
    parts.iter().for_each(|part| drop(expect(204, http[0], "POST /v1/stream/long", &[TEXT], part)));
    expect(204, http[0], "POST /v1/stream/long", &[("Stream-Closed", "true")], "");
    let mut offset = "-1".to_owned();
    for part in &parts {
        let page = expect(200, http[0], &format!("GET /v1/stream/long?offset={offset}"), &[], "");
        assert!(page.body == *part);
        let is_last = part.starts_with('e').then_some("true");
        assert_eq!([page.header("stream-up-to-date"), page.header("stream-closed")], [is_last; 2]);
        offset = page.header(NEXT).unwrap().into();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_producers_requests_may_overtake_each_other_on_their_way_to_different_nodes() {
    let (_cluster, http) = watched_cluster(3);
    expect(201, http[0], "PUT /v1/stream/piped", &[TEXT], "");
    http.iter().for_each(|&node| drop(expect(200, node, "HEAD /v1/stream/piped", &[], "")));
    for epoch in ["0", "1"] {
        thread::scope(|scope| {
            for seq in (0..4).rev() {
                let (node, seq) = (http[seq % 3], seq.to_string());
                scope.spawn(move || expect(200, node, "POST /v1/stream/piped", &producer(epoch, &seq), &seq));
                thread::sleep(Duration::from_millis(5));
            }
        });
    }
    assert_eq!(expect(200, http[0], "GET /v1/stream/piped", &[], "").body, "01230123");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_that_may_yet_take_effect_is_unknown_and_its_repeat_is_stored_once() {
    let (cluster, http) = watched_cluster(3);
    let client = cluster.client().await;
    let leader = cluster.leader(client.locate(("streams", "doubt")).unwrap().shard).await;
    let (post, others) = ("POST /v1/stream/doubt", cluster.others(leader));
    let at = |node: NodeId| http[node.0 as usize - 1];
    expect(201, at(leader), "PUT /v1/stream/doubt", &[TEXT], "");

    others.iter().for_each(|&node| cluster.pause(node).unwrap());
    let outcome = request(at(leader), post, &producer("0", "0"), "once").unwrap().status;
    assert_eq!(code(expect(503, at(leader), "GET /v1/stream/doubt", &[], "")), "UNAVAILABLE");
    others.iter().for_each(|&node| cluster.resume(node).unwrap());
    assert_eq!(outcome, 504);

    let repeat = async || request(at(others[0]), post, &producer("0", "0"), "once").unwrap().status < 300;
    until("the repeat is acknowledged", repeat).await;
    assert_eq!(expect(200, at(others[1]), "GET /v1/stream/doubt", &[], "").body, "once");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_would_be_stored_undecoded_is_refused() {
    use std::io::{Read, Write};

    let (_cluster, http) = watched_cluster(1);
    let (listed, path) = (r#"[{"body": "a"}]"#, "/v1/topics/default/c");
    for format in ["messages", "xml"] {
        expect(400, http[0], &format!("PUT {path}?format={format}"), &[JSON], listed);
    }
    expect(201, http[0], &format!("PUT {path}?format=messages"), &[TEXT], "");

    for (status, headers) in [
        (501, "Transfer-Encoding: gzip, chunked"),
        (501, "Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked"),
        (501, "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked"),
        (415, "Transfer-Encoding: chunked\r\nContent-Encoding: identity\r\nContent-Encoding: gzip"),
        (204, "Transfer-Encoding: Chunked"),
    ] {
        let head =
            format!("POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/plain\r\n{headers}");
        let mut socket = std::net::TcpStream::connect(http[0]).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.write_all(format!("{head}\r\n\r\n1\r\nx\r\n0\r\n\r\n").as_bytes()).unwrap();
        let mut line = [0; 12];
        socket.read_exact(&mut line).unwrap();
        assert_eq!(String::from_utf8_lossy(&line), format!("HTTP/1.1 {status}"), "{headers}");
    }
    assert_eq!(expect(200, http[0], &format!("GET {path}"), &[], "").body, "x");
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_requests_are_refused_with_a_code_and_change_nothing() {
    let (cluster, http) = watched_cluster(1);
    let made = expect(201, http[0], "PUT /v1/stream/s", &[JSON], "1");
    let (post, long) = ("POST /v1/stream/s", "x".repeat(256));
    let (huge, many) = ("1".repeat(12 << 20), format!("[{}1]", "1,".repeat(10_000)));
    let beyond = format!("GET /v1/stream/s?offset={}9", made.header(NEXT).unwrap());
    let refused = |status, expected: &str, route: &str, headers: &[(&str, &str)], body: &str| {
        assert_eq!(code(expect(status, http[0], route, headers, body)), expected, "{route} {headers:?}");
    };
    refused(400, "BAD_NAME", &format!("PUT /v1/stream/{long}"), &[], "");
    refused(400, "BAD_NAME", "PUT /v1/stream/%FF", &[], "");
    refused(400, "BAD_NAME", "PUT /v1/topics/a%2Fb/c", &[], "");
    refused(404, "UNKNOWN_TOPIC", "POST /v1/topics/nowhere/c", &[TEXT], "x");
    refused(404, "NO_SUCH_CHANNEL", "POST /v1/stream/unmade", &[TEXT], "x");
    refused(400, "BEYOND_END", &beyond, &[], "");
    refused(400, "BAD_REQUEST", "GET /v1/stream/s?offset=-1&live=later", &[], "");
    refused(400, "BAD_REQUEST", "DELETE /v1/stream/s?force=perhaps", &[], "");
    refused(400, "BAD_REQUEST", "PUT /v1/stream/t", &[("Content-Type", "text")], "");
    refused(400, "BAD_REQUEST", "PUT /v1/stream/t", &[("Stream-TTL", "18446744073709551615")], "");
    refused(400, "BAD_REQUEST", post, &[JSON, TEXT], "2");
    refused(400, "BAD_REQUEST", post, &[JSON, ("Stream-Seq", &long)], "2");
    refused(400, "BAD_REQUEST", post, &[JSON, ("Stream-Seq", "")], "2");
    refused(400, "BAD_REQUEST", post, &producer("9007199254740992", "0"), "2");
    refused(400, "BAD_REQUEST", post, &[JSON], "[2, 3");
    refused(400, "BAD_REQUEST", post, &[JSON, ("Stream-Closed", "true")], "[]");
    refused(405, "BAD_REQUEST", "PATCH /v1/stream/s", &[JSON], "2");
    refused(413, "MESSAGE_TOO_LARGE", post, &[JSON, ("Stream-Seq", "a")], &many);
    refused(413, "MESSAGE_TOO_LARGE", post, &[JSON, ("If-Match", made.header(NEXT).unwrap())], &many);
    refused(413, "MESSAGE_TOO_LARGE", "POST /v1/topics/streams/s", &[JSON], &many);
    refused(413, "MESSAGE_TOO_LARGE", post, &[JSON], &many.replace(']', &format!(",{}]", &huge[..=1 << 20])));
    refused(400, "BAD_REQUEST", post, &[JSON], &many.replace(']', ",]"));
    refused(415, "BAD_REQUEST", post, &[JSON, ("Content-Encoding", "gzip")], "2");
    refused(501, "BAD_REQUEST", "PUT /v1/stream/t", &[("Stream-Forked-From", "/v1/stream/s")], "");
    refused(400, "BAD_REQUEST", "PUT /v1/stream/t", &[("Runnel-Private", "true")], "secret");
    // This caller sends all of its body before it looks for an answer.
    refused(413, "MESSAGE_TOO_LARGE", post, &[JSON], &huge);
    refused(501, "BAD_REQUEST", "PUT /v1/stream/__ds/subscriptions/a", &[JSON], &huge);

    let read = expect(200, http[0], "GET /v1/stream/s", &[], "");
    assert_eq!((read.body.as_str(), read.header("stream-closed")), ("[1]", None));
    let client = cluster.builder().connect().await.unwrap();
    assert_eq!(client.list("streams", "").next_page().await.unwrap().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trace_context_reaches_the_holder_and_never_fails_an_append() {
    const PARENT: (&str, &str) = ("traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01");
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    client.create_topic(TopicChange { max_message_bytes: Some(1_000), ..topic("small") }).await.unwrap();
    let mut hold = client.attach(("small", "chat")).await.unwrap();
    let mut next_headers = async || {
        let text = |it: &Header| format!("{}: {}", it.name, String::from_utf8_lossy(&it.value));
        next(&mut hold).await.headers.iter().map(text).collect::<Vec<_>>()
    };
    let post = |query: &str, headers: &[(&str, &str)], body: &str| {
        expect(204, http[0], &format!("POST /v1/topics/small/chat{query}"), headers, body)
    };
    let parent = format!("traceparent: {}", PARENT.1);

    expect(201, http[0], "PUT /v1/topics/small/chat", &[JSON, PARENT], "0");
    assert_eq!(next_headers().await, [parent.as_str()]);
    post("", &[JSON, PARENT, ("tracestate", "a=1"), ("tracestate", "b=2"), ("cookie", "secret")], "[1, 2]");
    for _ in 0..2 {
        assert_eq!(next_headers().await, [parent.as_str(), "tracestate: a=1,b=2"]);
    }
    let listed = r#"[{"body": "3", "headers": [{"name": "traceparent", "value": "own"}]}, {"body": "4"}]"#;
    post("?format=messages", &[JSON, PARENT], listed);
    assert_eq!([next_headers().await, next_headers().await], [["traceparent: own"], [parent.as_str()]]);

    post("", &[JSON, ("traceparent", "nonsense"), ("tracestate", "a=1")], "5");
    post("", &[JSON, PARENT], &"6".repeat(1_000));
    assert!(next_headers().await.is_empty() && next_headers().await.is_empty());
    assert_eq!(client.inspect(("small", "chat")).await.unwrap().last.unwrap().seq, 7);
    expect(413, http[0], "POST /v1/topics/small/chat", &[JSON, PARENT], &"7".repeat(1_001));
    expect(201, http[0], "PUT /v1/stream/largest", &[TEXT, PARENT], &"x".repeat(1 << 20));
}

#[test]
fn an_etag_that_a_proxy_has_weakened_still_names_its_position() {
    let (_cluster, http) = watched_cluster(1);
    expect(201, http[0], "PUT /v1/stream/draft", &[JSON], "1");
    let tag = format!("W/{}", expect(200, http[0], "GET /v1/stream/draft", &[], "").header("etag").unwrap());
    expect(204, http[0], "POST /v1/stream/draft", &[JSON, ("If-Match", &tag)], "2");
    expect(412, http[0], "POST /v1/stream/draft", &[JSON, ("If-Match", &tag)], "3");
}
