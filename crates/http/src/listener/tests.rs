//! A caller over HTTP/2 that takes one byte of each answer. The library then has the rest, and the request's task is over.

use axum::body::Bytes;
use axum::routing::get;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::TokioExecutor;

use super::*;

const ANSWER_BYTES: usize = 4 << 20;

/// Its answers each keep a clone of `held`.
async fn connect(held: &Arc<()>) -> SendRequest<String> {
    connect_to(&Arc::new(ConnectionTable::new(8, Arc::default(), Arc::default())), held).await
}

async fn connect_to(connection_table: &Arc<ConnectionTable>, held: &Arc<()>) -> SendRequest<String> {
    struct Counted(Vec<u8>, #[expect(dead_code)] Option<Arc<()>>);
    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let held = Arc::downgrade(held);
    let routes = Router::new()
        .route("/", get(async move || Bytes::from_owner(Counted(vec![0; ANSWER_BYTES], held.upgrade()))));
    let (near, far) = tokio::io::duplex(1 << 16);
    let (seat, task) = connection_table.admit();
    task.spawn(converse_in_http2(far, Arc::new(move |request| route(&routes, request)), seat));
    let mut http = Builder::new(TokioExecutor::new());
    let (sender, connection) =
        http.initial_stream_window_size(1).handshake(TokioIo::new(near)).await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn ask(sender: &mut SendRequest<String>) -> Option<Response<Incoming>> {
    sender.send_request(Request::get("https://node/").body(String::new()).unwrap()).await.ok()
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_not_taken_is_freed_in_time() {
    let held = Arc::new(());
    let mut sender = connect(&held).await;
    let _answer = ask(&mut sender).await.unwrap();
    tokio::time::sleep(outflow::PATIENCE / 2).await;
    assert_eq!(Arc::strong_count(&held), 2);
    tokio::time::sleep(outflow::PATIENCE).await;
    assert_eq!(Arc::strong_count(&held), 1);
}

#[tokio::test(start_paused = true)]
async fn answers_that_are_too_much_together_are_freed_at_once() {
    let (held, mut answers) = (Arc::new(()), Vec::new());
    let mut sender = connect(&held).await;
    for _ in 0..100 {
        answers.push(ask(&mut sender).await);
    }
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert!((Arc::strong_count(&held) - 1) * ANSWER_BYTES <= outflow::ALL_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_closes_tells_its_callers_to_go_away_and_keeps_the_answers_under_way() {
    let (connection_table, held) =
        (Arc::new(ConnectionTable::new(8, Arc::default(), Arc::default())), Arc::new(()));
    let mut sender = connect_to(&connection_table, &held).await;
    let _answer = ask(&mut sender).await.unwrap();
    connection_table.enter(Phase::Closing);
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(ask(&mut sender).await.is_none(), "the caller has had no GOAWAY");
    assert_eq!(Arc::strong_count(&held), 2);
}
