//! `POST ?streaming`, whose body is stored as it arrives.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use runnel_client::{NodeId, TopicChange};

use crate::harness::web::{code, expect, watched_cluster};
use crate::harness::*;

const JSON: (&str, &str) = ("Content-Type", "application/json");
const TEXT: (&str, &str) = ("Content-Type", "text/plain");
const CLOSED: (&str, &str) = ("Stream-Closed", "true");
const PRODUCED: [(&str, &str); 5] =
    [JSON, CLOSED, ("Producer-Id", "model"), ("Producer-Epoch", "0"), ("Producer-Seq", "0")];
const POST: &str = "POST /v1/topics/default/answer?streaming";
const GET: &str = "GET /v1/topics/default/answer";

struct Upload(TcpStream);

impl Upload {
    fn begin(http: SocketAddr, headers: &[(&str, &str)]) -> Upload {
        let headers: String = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        let mut socket = TcpStream::connect(http).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let head = "HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nTransfer-Encoding: chunked";
        write!(socket, "{POST} {head}\r\n{headers}\r\n").unwrap();
        Upload(socket)
    }

    fn send(&mut self, piece: &str) {
        self.0.write_all(format!("{:x}\r\n{piece}\r\n", piece.len()).as_bytes()).unwrap();
    }

    #[track_caller]
    fn expect(mut self, words: &[&str]) {
        let mut answer = String::new();
        self.0.read_to_string(&mut answer).unwrap();
        assert!(words.iter().all(|word| answer.contains(word)), "{answer}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_piece_is_delivered_before_the_next_is_sent_also_through_a_failover() {
    let (mut cluster, http) = watched_cluster(3);
    let client = cluster.client().await;
    let mut hold = client.attach("answer").await.unwrap();
    let leader = cluster.leader(client.locate("answer").unwrap().shard).await;
    let other = http[cluster.others(leader)[0].0 as usize - 1];
    let mut upload = Upload::begin(other, &[TEXT, CLOSED]);
    for piece in ["Hel", "lo"] {
        upload.send(piece);
        assert_eq!(next(&mut hold).await.body, piece);
    }
    let rest = Vec::from_iter((0..2_000).map(|number| format!("{number},")));
    rest[..1_000].iter().for_each(|piece| upload.send(piece));
    cluster.kill(leader).unwrap();
    rest[1_000..].iter().for_each(|piece| upload.send(piece));
    upload.send("");
    let all = format!("Hello{}", rest.concat());
    upload.expect(&[" 204 ", &format!("stream-stored: {}\r", all.len()), "stream-closed: true"]);
    assert_eq!(expect(200, other, GET, &[], "").body, all);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_producer_that_repeats_a_broken_body_adds_only_what_is_missing() {
    let (cluster, http) = watched_cluster(3);
    let mut hold = cluster.client().await.attach("answer").await.unwrap();
    let mut upload = Upload::begin(http[0], &PRODUCED);
    upload.send("\u{feff}0\r\n\r\n[1,2]\n3");
    for body in ["0", "1", "2"] {
        assert_eq!(next(&mut hold).await.body, body);
    }
    drop(upload);
    let so_far = expect(200, http[1], GET, &[], "");
    assert_eq!((so_far.body.as_str(), so_far.header("stream-closed")), ("[0,1,2]", None));

    let rest = Vec::from_iter((33..3_000).map(|number| number.to_string()));
    for status in [200, 204] {
        let answer = expect(status, http[1], POST, &PRODUCED, &format!("0\n[1,2]\n{}", rest.join("\n")));
        assert_eq!([answer.header("stream-stored"), answer.header("producer-seq")], [Some("2969"); 2]);
    }
    let all = expect(200, http[2], GET, &[], "");
    assert_eq!(all.header("stream-closed"), Some("true"));
    assert_eq!(all.body, format!("[0,1,2,{}]", rest.join(",")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_says_how_much_is_stored_and_nothing_behind_it_is() {
    let (mut cluster, http) = watched_cluster(1);
    let (client, http) = (cluster.client().await, http[0]);
    expect(400, http, POST, &[JSON], "{\n1\n");
    expect(400, http, POST, &[JSON], "\n");
    expect(400, http, POST, &[JSON, ("If-Match", "*")], "1\n");
    expect(400, http, POST, &[&PRODUCED[1..], &[TEXT]].concat(), "text");
    expect(404, http, "POST /v1/stream/unmade?streaming", &[JSON], "1\n");
    assert!(!exists(&client, "answer").await);

    let answer = expect(504, http, POST, &[JSON, CLOSED], "1\n2\n{\n4\n");
    assert!(
        answer.body.contains("the first 2 lines are stored, and the rest is not: in line 3,"),
        "{answer:?}"
    );
    assert_eq!((answer.header("stream-stored"), answer.header("stream-closed")), (Some("2"), None));
    assert_eq!(expect(200, http, GET, &[], "").body, "[1,2]");

    // Each line is within the topic's limit, and together they are not.
    client.create_topic(TopicChange { max_message_bytes: Some(100), ..topic("small") }).await.unwrap();
    let lines = format!("{}\"{:100}\"\n1\n", "123456789\n".repeat(50), "");
    let answer = expect(504, http, "POST /v1/topics/small/a?streaming", &[JSON], &lines);
    assert_eq!(answer.header("stream-stored"), Some("50"));
    assert_eq!(code(answer), "MESSAGE_TOO_LARGE");

    let has = async |count| client.inspect("answer").await.unwrap().last.is_some_and(|it| it.seq == count);
    let mut upload = Upload::begin(http, &[JSON]);
    upload.send("3\n");
    until("the line is stored", async || has(3).await).await;
    client.delete("answer", true).await.unwrap();
    client.send("answer", "0").await.unwrap();
    upload.send("4\n");
    upload.send("");
    upload.expect(&[" 504 ", "stream-stored: 1\r", "WRONG_POSITION"]);

    let mut upload = Upload::begin(http, &[JSON]);
    upload.send("5\n");
    until("the line is stored", async || has(2).await).await;
    cluster.stop(NodeId(1), PATIENCE).unwrap();
    upload.expect(&[" 504 ", "stream-stored: 1\r", "stopping"]);
}
