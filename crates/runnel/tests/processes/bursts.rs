//! What the protocol's stock clients need beyond its letter: bodies larger than one append, and long reads in one answer.

use std::net::SocketAddr;
use std::ops::Range;
use std::thread;

use runnel_client::{Append, Producer, TopicChange, Verdict, wire};

use crate::harness::web::{code, expect, request, watched_cluster};
use crate::harness::*;

const TEXT: (&str, &str) = ("Content-Type", "text/plain");
const JSON: (&str, &str) = ("Content-Type", "application/json");

fn array(numbers: Range<u64>) -> String {
    serde_json::to_string(&Vec::from_iter(numbers)).unwrap()
}

fn producer(seq: &str) -> [(&str, &str); 4] {
    [JSON, ("Producer-Id", "writer"), ("Producer-Epoch", "0"), ("Producer-Seq", seq)]
}

/// The bodies of the answers that it takes to read a stream to its end.
fn answers(node: SocketAddr, path: &str) -> Vec<String> {
    let (mut bodies, mut offset) = (Vec::new(), "-1".to_owned());
    loop {
        let answer = expect(200, node, &format!("GET {path}?offset={offset}"), &[], "");
        offset = answer.header("stream-next-offset").unwrap().into();
        let is_up_to_date = answer.header("stream-up-to-date").is_some();
        bodies.push(answer.body);
        if is_up_to_date {
            return bodies;
        }
    }
}

#[test]
fn a_read_has_about_a_mebibyte_however_many_messages_that_takes() {
    let (_cluster, http) = watched_cluster(1);
    // Each message is stored with its channel's name, so with this one 10,000 are too many for one append.
    let path = format!("/v1/stream/{}", "n".repeat(255));
    expect(201, http[0], &format!("PUT {path}"), &[JSON], "");
    expect(204, http[0], &format!("POST {path}"), &[JSON], &array(0..10_000));
    assert!(answers(http[0], &path) == [array(0..10_000)]);

    expect(
        204,
        http[0],
        &format!("POST {path}"),
        &[JSON, ("Stream-Closed", "true")],
        &array(10_000..200_000),
    );
    let bodies = answers(http[0], &path);
    assert!(bodies.len() == 2 && (1 << 20..5 << 18).contains(&bodies[0].len()), "{}", bodies[0].len());
    assert!(bodies.concat().replace("][", ",") == array(0..200_000));
    assert_eq!(code(expect(409, http[0], &format!("POST {path}"), &[JSON], "1")), "CHANNEL_CLOSED");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_producer_s_repeat_adds_exactly_the_parts_that_are_missing() {
    let (cluster, http) = watched_cluster(3);
    let (client, post) = (cluster.client().await, "POST /v1/stream/burst");
    expect(201, http[0], "PUT /v1/stream/burst", &[JSON], "");
    // What a node leaves that dies after the first part.
    let first_part = Append {
        messages: (0..5_000)
            .map(|it: u64| wire::Send { body: it.to_string().into(), headers: vec![] })
            .collect(),
        producer: Some(Producer { id: "writer".into(), epoch: 0, seq: 0 }),
        has_more_parts: true,
        ..Append::default()
    };
    assert_eq!(client.append(("streams", "burst"), first_part).await.unwrap().verdict(), Verdict::Added);
    let early = expect(409, http[1], post, &producer("1"), "32000");
    assert_eq!(early.header("producer-expected-seq"), Some("0"));

    let burst = array(0..32_000);
    thread::scope(|scope| {
        for &node in &http {
            let burst = &burst;
            scope.spawn(move || {
                assert!(matches!(request(node, post, &producer("0"), burst).unwrap().status, 200 | 204))
            });
        }
    });
    expect(204, http[2], post, &producer("0"), &burst);
    expect(200, http[1], post, &producer("1"), "32000");
    assert!(answers(http[0], "/v1/stream/burst") == [array(0..32_001)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_stored_array_is_not_called_refused_and_parts_pass_no_limit_of_a_topic() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    client.create_topic(TopicChange { max_message_bytes: Some(200_000), ..topic("small") }).await.unwrap();
    client.create_topic(TopicChange { max_unread_messages: Some(7_000), ..topic("tight") }).await.unwrap();
    expect(413, http[0], "POST /v1/topics/small/chat", &producer("0"), &array(0..12_000));
    assert!(!client.inspect(("small", "chat")).await.unwrap().exists);

    expect(504, http[0], "POST /v1/topics/tight/chat", &producer("0"), &array(0..12_000));
    client.set_topic(TopicChange { max_unread_messages: Some(20_000), ..topic("tight") }).await.unwrap();
    expect(200, http[0], "POST /v1/topics/tight/chat", &producer("0"), &array(0..12_000));
    assert!(answers(http[0], "/v1/topics/tight/chat") == [array(0..12_000)]);
}

#[test]
fn two_mebibytes_of_text_are_one_append_and_more_are_refused() {
    let (_cluster, http) = watched_cluster(1);
    let text = "0123456789abcdef".repeat(1 << 17);
    expect(201, http[0], "PUT /v1/stream/text", &[TEXT], "");
    expect(413, http[0], "POST /v1/stream/text", &[TEXT], &format!("{text}!"));
    expect(204, http[0], "POST /v1/stream/text", &[TEXT], &text);
    assert!(answers(http[0], "/v1/stream/text").concat() == text);
}

#[test]
fn a_message_that_is_too_large_for_a_topic_is_refused_and_not_cut_in_two() {
    let (_cluster, http) = watched_cluster(1);
    let (path, text) = ("/v1/topics/default/job", "x".repeat((1 << 20) + 1));
    for method in ["PUT", "POST"] {
        expect(413, http[0], &format!("{method} {path}"), &[TEXT], &text);
    }
    expect(404, http[0], &format!("GET {path}"), &[], "");

    // The stock producer joins its messages into one body, and cannot split one that is refused.
    let of_producer = [&[TEXT], &producer("0")[1..]].concat();
    expect(200, http[0], &format!("POST {path}"), &of_producer, &text);
    assert!(answers(http[0], path).concat() == text);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_that_fits_one_append_completes_an_array_that_was_begun_in_parts() {
    let (cluster, http) = watched_cluster(1);
    let (path, burst) = ("/v1/topics/streams/burst", array(0..8_000));
    expect(201, http[0], &format!("PUT {path}"), &[JSON], "");
    let first_part = Append {
        messages: (0..5_000)
            .map(|it: u64| wire::Send { body: it.to_string().into(), headers: vec![] })
            .collect(),
        producer: Some(Producer { id: "writer".into(), epoch: 0, seq: 0 }),
        has_more_parts: true,
        ..Append::default()
    };
    cluster.client().await.append(("streams", "burst"), first_part).await.unwrap();
    for (seq, body) in [("0", burst), ("1", array(8_000..16_000))] {
        for status in [200, 204] {
            expect(status, http[0], &format!("POST {path}"), &producer(seq), &body);
        }
    }
    assert!(answers(http[0], path) == [array(0..16_000)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_array_that_just_fits_the_log_is_stored_whole_or_not_at_all() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    client.create_topic(TopicChange { max_unread_messages: Some(16_000), ..topic("tight") }).await.unwrap();
    // Each element takes 262 bytes in the log, and one byte more would be too much.
    let post = format!("POST /v1/topics/tight/{}", "n".repeat(240));
    expect(200, http[0], &post, &producer("0"), &array(100_000..110_000));
    expect(429, http[0], &post, &producer("1"), &array(100_000..110_000));
}
