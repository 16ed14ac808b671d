//! As much of S3 as an archive uses, in memory and on loopback, behind a gateway that a test can make lie.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use runnel_bench::cluster::free_addresses;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

pub const ARCHIVE: &str = "s3://bucket/archive";

pub type Objects = BTreeMap<String, Vec<u8>>;
type Liar = Box<dyn FnMut(&Request) -> Option<Lie> + Send>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// The request has no effect, and is answered with this status and a page for people.
    Status(u16),
    /// It is denied, and takes effect when the store next [tells the truth](LyingStore::tell_the_truth).
    Late,
    /// It has no effect, and is never answered.
    Silence,
}

pub struct Request {
    pub method: Method,
    /// Empty for a listing or a deletion.
    pub key: String,
    query: BTreeMap<String, String>,
    headers: HeaderMap,
    body: Bytes,
}

#[derive(Default)]
struct Shared {
    objects: Mutex<Objects>,
    liar: Mutex<Option<Liar>>,
    late: Mutex<Vec<Request>>,
}

pub struct LyingStore {
    address: SocketAddr,
    shared: Arc<Shared>,
    server: JoinHandle<()>,
}

impl LyingStore {
    pub async fn start() -> LyingStore {
        let (address, shared) = (free_addresses(1).unwrap()[0], Arc::<Shared>::default());
        let listener = TcpListener::bind(address).await.unwrap();
        let router =
            Router::new().fallback(answer).layer(DefaultBodyLimit::disable()).with_state(shared.clone());
        let server = tokio::spawn(async { axum::serve(listener, router).await.unwrap() });
        LyingStore { address, shared, server }
    }

    /// Gives a command this server and keys, and none of the caller's own settings.
    pub fn introduce_to<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let keys = [("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "secret"), ("NO_PROXY", "*")];
        command.env_clear().envs(keys).env("AWS_ENDPOINT_URL", format!("http://{}", self.address))
    }

    /// From now on, `liar` sees each request first.
    pub fn lie(&self, liar: impl FnMut(&Request) -> Option<Lie> + Send + 'static) {
        *self.shared.liar.lock() = Some(Box::new(liar));
    }

    pub fn tell_the_truth(&self) {
        *self.shared.liar.lock() = None;
        for request in self.shared.late.lock().drain(..) {
            request.carry_out(&mut self.objects());
        }
    }

    pub fn objects(&self) -> MutexGuard<'_, Objects> {
        self.shared.objects.lock()
    }
}

impl Drop for LyingStore {
    fn drop(&mut self) {
        self.server.abort();
    }
}

async fn answer(
    State(shared): State<Arc<Shared>>,
    Query(query): Query<BTreeMap<String, String>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let key = uri.path().trim_start_matches("/bucket").trim_start_matches('/').into();
    let request = Request { method, key, query, headers, body };
    let lie = shared.liar.lock().as_mut().and_then(|liar| liar(&request));
    match lie {
        None => request.carry_out(&mut shared.objects.lock()),
        Some(Lie::Status(status)) => respond(status, "<html>Please come back later.</html>"),
        Some(Lie::Late) => {
            shared.late.lock().push(request);
            respond(403, "")
        }
        Some(Lie::Silence) => std::future::pending().await,
    }
}

fn respond(status: u16, body: impl IntoResponse) -> Response {
    let headers = [("etag", "\"1\""), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")];
    (StatusCode::from_u16(status).unwrap(), headers, body).into_response()
}

impl Request {
    fn carry_out(&self, objects: &mut Objects) -> Response {
        match self.method {
            // Not all storage has conditional writes.
            Method::PUT if self.headers.contains_key("if-none-match") => respond(501, ""),
            Method::PUT => {
                objects.insert(self.key.clone(), self.body.to_vec());
                respond(200, "")
            }
            Method::POST => self.delete(objects),
            _ if self.query.contains_key("list-type") => self.list(objects),
            _ => self.get(objects),
        }
    }

    fn delete(&self, objects: &mut Objects) -> Response {
        let mut deleted = String::new();
        for (key, _) in
            String::from_utf8_lossy(&self.body).split("<Key>").filter_map(|it| it.split_once("</Key>"))
        {
            objects.remove(key);
            deleted += &format!("<Deleted><Key>{key}</Key></Deleted>");
        }
        respond(200, format!("<DeleteResult>{deleted}</DeleteResult>"))
    }

    fn list(&self, objects: &Objects) -> Response {
        let prefix = self.query.get("prefix").map_or("", String::as_str);
        let entry = |(key, body): (&String, &Vec<u8>)| {
            Some(
                match key
                    .strip_prefix(prefix)?
                    .split_once('/')
                    .filter(|_| self.query.contains_key("delimiter"))
                {
                    Some((folder, _)) => {
                        format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
                    }
                    None => format!(
                        "<Contents><Key>{key}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>",
                        body.len()
                    ),
                },
            )
        };
        let entries = String::from_iter(BTreeSet::from_iter(objects.iter().filter_map(entry)));
        respond(200, format!("<ListBucketResult>{entries}</ListBucketResult>"))
    }

    fn get(&self, objects: &Objects) -> Response {
        let Some(body) = objects.get(&self.key) else {
            return respond(404, "<Error><Code>NoSuchKey</Code></Error>");
        };
        let Some(range) = self.headers.get("range") else { return respond(200, body.clone()) };
        let (first, last) = range.to_str().unwrap().trim_start_matches("bytes=").split_once('-').unwrap();
        let (first, end) = (first.parse().unwrap(), body.len().min(last.parse::<usize>().unwrap() + 1));
        if first >= end {
            return respond(416, "");
        }
        let given = [("content-range", format!("bytes {first}-{}/{}", end - 1, body.len()))];
        respond(206, (given, body[first..end].to_vec()))
    }
}
