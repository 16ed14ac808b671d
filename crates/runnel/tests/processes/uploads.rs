//! `POST ?streaming`, whose body is stored as it arrives.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use runnel_auth::{Action, Quota};
use runnel_bench::cluster::http_addresses;
use runnel_client::{NodeId, TopicChange};

use crate::harness::guarded::{Guarded, LONG, on_prefix, sign};
use crate::harness::web::{code, expect, request, watched_cluster};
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

    fn send(&mut self, piece: &(impl AsRef<[u8]> + ?Sized)) {
        let piece = piece.as_ref();
        self.0.write_all(&[format!("{:x}\r\n", piece.len()).as_bytes(), piece, b"\r\n"].concat()).unwrap();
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

#[tokio::test(flavor = "multi_thread")]
async fn text_is_cut_only_between_characters_and_never_joined_beyond_a_limit() {
    let (cluster, http) = watched_cluster(1);
    let client = cluster.client().await;
    client.set_topic(TopicChange { max_message_bytes: Some(100), ..topic("default") }).await.unwrap();
    let (text, mut upload) = ("明日は".repeat(2_000), Upload::begin(http[0], &[TEXT]));
    text.as_bytes().chunks(50).for_each(|piece| upload.send(piece));
    upload.send("");
    upload.expect(&[" 204 "]);
    let stored = read_all(&client, "answer").await;
    assert_eq!(String::from_iter(stored.iter().map(|it| str::from_utf8(&it.body).unwrap())), text);
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_wait_for_room_and_keep_none_while_they_are_silent() {
    const BODIES: u64 = 80;
    let (cluster, http) = watched_cluster(1);
    let (client, half) = (cluster.client().await, "1".repeat(450_000));
    let mut uploads = Vec::from_iter((0..BODIES).map(|_| Upload::begin(http[0], &[JSON])));
    // Their unfinished lines together need more than all the room.
    std::thread::scope(|scope| {
        for upload in &mut uploads {
            scope.spawn(|| ["[0,\"", &half, &half, "\"]\n"].into_iter().for_each(|piece| upload.send(piece)));
        }
    });
    let last = async || client.inspect("answer").await.unwrap().last.unwrap_or_default().seq;
    until("all lines are stored", async || last().await == 2 * BODIES).await;
    until("a large body has room", async || {
        let body = format!("\"{half}{half}\"");
        request(http[0], "POST /v1/topics/default/other", &[JSON], &body).is_ok_and(|it| it.status == 204)
    })
    .await;
    for mut upload in uploads {
        upload.send("");
        upload.expect(&[" 204 "]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_counts_as_a_connection_and_joins_no_more_than_a_second_of_its_rate() {
    let guarded =
        Guarded::start_with(1, |options| options.http = http_addresses(&options.addresses).unwrap());
    let (http, client) = (guarded.cluster.http(NodeId(1)).unwrap(), guarded.cluster.client().await);
    let quota = Quota { connections: 1, messages_per_second: 20, ..Quota::default() };
    let token = sign(
        &guarded.signer.clone().with_quota(quota),
        "ada",
        LONG,
        &[on_prefix(Action::Send, "default", "")],
    );
    let post = move |body: &str| request(http, &format!("{POST}&access_token={token}"), &[JSON], body);
    // As one append, these would overdraw the quota by 50 s.
    let upload = post.clone();
    std::thread::spawn(move || upload(&"1\n".repeat(1_000)).is_ok());
    until("a line is stored", async || exists(&client, "answer").await).await;
    assert_eq!(code(post("1\n").unwrap()), "QUOTA_EXCEEDED");
    let stored = read_all(&client, "answer").await;
    assert!(stored.chunk_by(|a, b| a.time == b.time).all(|together| together.len() < 200));
}
