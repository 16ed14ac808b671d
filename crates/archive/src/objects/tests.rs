//! A bucket in memory, behind a gateway that may answer in its place.

use std::convert::Infallible;
use std::sync::Arc;

use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use runnel_model::cold::ColdExtent;
use tokio::net::TcpListener;

use super::*;
use crate::cold::read_extent;
use crate::pack::{compressor, seal_blob};

type Reply = Response<Full<Bytes>>;
type Gateway = Box<dyn FnMut(&Request<Incoming>) -> Option<Reply> + Send>;

#[derive(Default)]
struct Store {
    files: Mutex<BTreeMap<String, Vec<u8>>>,
    gateway: Mutex<Option<Gateway>>,
    /// How long it takes to receive each MiB.
    time_per_mib: Mutex<Duration>,
}

fn reply(status: u16, body: impl Into<Bytes>) -> Reply {
    let head = Response::builder().status(status).header("etag", "\"1\"");
    head.header("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT").body(Full::new(body.into())).unwrap()
}

/// Answers with a file, or with the range of it that is asked for.
fn file<B>(request: &Request<B>, bytes: &[u8]) -> Reply {
    let Some(range) = request.headers().get("range") else { return reply(200, bytes.to_vec()) };
    let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
    let (first, last) = (first.parse().unwrap(), last.parse::<usize>().unwrap().min(bytes.len() - 1));
    if first > last {
        return reply(416, "");
    }
    let mut part = reply(206, bytes[first..=last].to_vec());
    part.headers_mut()
        .insert("content-range", format!("bytes {first}-{last}/{}", bytes.len()).parse().unwrap());
    part
}

fn maintenance_page(request: &Request<Incoming>) -> Option<Reply> {
    Some(file(request, format!("<html>{}</html>", "We will be back soon. ".repeat(9)).as_bytes()))
}

fn is_listing<B>(request: &Request<B>) -> bool {
    request.method() == Method::GET && request.uri().query().is_some()
}

impl Store {
    fn start(stall_time: Duration) -> (Arc<Store>, Objects) {
        let (store, listener) =
            (Arc::<Store>::default(), RUNTIME.block_on(TcpListener::bind("127.0.0.1:0")).unwrap());
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name("bucket")
            .with_access_key_id("key")
            .with_secret_access_key("secret");
        let served = store.clone();
        RUNTIME.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let store = served.clone();
                let service = hyper::service::service_fn(move |request| store.clone().answer(request));
                tokio::spawn(
                    hyper::server::conn::http1::Builder::new()
                        .serve_connection(TokioIo::new(socket), service),
                );
            }
        });
        let bucket = s3::client(builder, stall_time).unwrap();
        (store, Objects::in_bucket("s3://bucket/top".as_ref(), bucket, "top".into()).without_patience())
    }

    fn set_gateway(&self, gateway: impl FnMut(&Request<Incoming>) -> Option<Reply> + Send + 'static) {
        *self.gateway.lock() = Some(Box::new(gateway));
    }

    async fn answer(self: Arc<Store>, mut request: Request<Incoming>) -> Result<Reply, Infallible> {
        let (mut body, time_per_mib) = (Vec::new(), *self.time_per_mib.lock());
        while let Some(Ok(frame)) = request.frame().await {
            let chunk = frame.into_data().unwrap();
            tokio::time::sleep(time_per_mib * chunk.len() as u32 / (1 << 20)).await;
            body.extend_from_slice(&chunk);
        }
        if let Some(reply) = self.gateway.lock().as_mut().and_then(|gateway| gateway(&request)) {
            return Ok(reply);
        }
        let (key, files) = (request.uri().path().trim_start_matches("/bucket/"), &mut *self.files.lock());
        Ok(if request.method() == Method::PUT {
            files.insert(key.into(), body);
            reply(200, "")
        } else if request.method() == Method::POST {
            let body = String::from_utf8(body).unwrap();
            let keys = Vec::from_iter(body.split("<Key>").filter_map(|it| Some(it.split_once("</Key>")?.0)));
            files.retain(|key, _| !keys.contains(&key.as_str()));
            let deleted =
                String::from_iter(keys.iter().map(|key| format!("<Deleted><Key>{key}</Key></Deleted>")));
            reply(200, format!("<DeleteResult>{deleted}</DeleteResult>"))
        } else if is_listing(&request) {
            let mut query = form_urlencoded::parse(request.uri().query().unwrap().as_bytes());
            let prefix = query.find(|(name, _)| name == "prefix").unwrap().1;
            let entry = |(key, bytes): (&String, &Vec<u8>)| {
                let rest = "<LastModified>2027-01-01T00:00:00Z</LastModified>";
                format!("<Contents><Key>{key}</Key><Size>{}</Size>{rest}</Contents>", bytes.len())
            };
            let entries = String::from_iter(files.iter().filter(|it| it.0.starts_with(&*prefix)).map(entry));
            reply(200, format!("<ListBucketResult>{entries}</ListBucketResult>"))
        } else {
            files.get(key).map_or(reply(404, ""), |bytes| file(&request, bytes))
        })
    }
}

fn start() -> (Arc<Store>, Objects) {
    Store::start(s3::STALL_TIME)
}

fn read_part(objects: &Objects, range: Range<u64>, size: u64) -> Result<Vec<Bytes>, Error> {
    RUNTIME.block_on(objects.get_ranges("a/file", &[range], Some(size)))
}

#[track_caller]
fn assert_outage<T: std::fmt::Debug>(result: Result<T, Error>) {
    assert!(matches!(result, Err(Error::Io { .. })), "{result:?}");
}

#[track_caller]
fn assert_damage<T: std::fmt::Debug>(result: Result<T, Error>) {
    assert!(matches!(result, Err(Error::Damaged { .. })), "{result:?}");
}

#[test]
fn an_upload_that_a_gateway_has_answered_fails() {
    let (store, objects) = start();
    let redirect = |request: &Request<Incoming>| match request.uri().path() {
        "/page" => maintenance_page(request),
        _ => Some(Response::builder().status(303).header("location", "/page").body(Full::default()).unwrap()),
    };
    let swallow = |request: &Request<Incoming>| (request.method() == Method::PUT).then(|| reply(200, ""));
    for gateway in [maintenance_page, redirect, swallow, |_: &_| Some(reply(200, ""))] {
        store.set_gateway(gateway);
        for size in [0, 10, READ_BACK_BYTES + 10] {
            assert_outage(objects.put("a/file", vec![7; size]));
        }
    }
    store.set_gateway(|_| None);
    for size in [0, 10, READ_BACK_BYTES + 10] {
        objects.put("a/file", vec![7; size]).unwrap();
        assert_eq!(objects.get("a/file").unwrap(), vec![7; size]);
    }
}

#[test]
fn a_gateway_s_answer_is_an_outage_and_neither_damage_nor_absence() {
    let (store, objects) = start();
    objects.put("a/file", vec![7; 1_000]).unwrap();
    for gateway in [maintenance_page, |_: &_| Some(reply(404, "")), |_: &_| Some(reply(403, ""))] {
        store.set_gateway(gateway);
        assert_outage(RUNTIME.block_on(objects.size("a/file")));
        assert_outage(objects.sizes("a"));
        assert_outage(objects.children("a"));
        for spares_listings in [false, true] {
            store.set_gateway(move |request| {
                gateway(request).filter(|_| !(spares_listings && is_listing(request)))
            });
            assert_outage(objects.get("a/file"));
            assert_outage(read_part(&objects, 5..10, 1_000));
            assert_outage(read_part(&objects, 900..1_000, 1_000));
        }
        assert!(RUNTIME.block_on(objects.size("a/file")).unwrap().is_some());
    }
}

#[test]
fn one_file_s_failure_is_told_from_the_whole_storage_s() {
    let (store, objects) = start();
    objects.put("a/file", vec![7; 10]).unwrap();
    store.set_gateway(|request| (!is_listing(request)).then(|| reply(400, "")));
    assert_outage(objects.get_if_readable("a/file").unwrap());
    store.set_gateway(|_| Some(reply(400, "")));
    assert_outage(objects.get_if_readable("a/file"));
}

#[test]
fn a_file_is_damaged_if_a_listing_agrees_even_where_missing_keys_are_denied() {
    let (store, objects) = start();
    objects.put("a/file-2", vec![7; 10]).unwrap();
    for status in [404, 403] {
        store.set_gateway(move |request| (!is_listing(request)).then(|| reply(status, "")));
        assert!(RUNTIME.block_on(objects.size("a/file")).unwrap().is_none());
        assert_damage(objects.get("a/file"));
        assert_damage(read_part(&objects, 5..10, 1_000));
    }
    store.set_gateway(|_| None);
    objects.put("a/file", vec![7; 500]).unwrap();
    assert_damage(read_part(&objects, 400..600, 1_000));
    assert_damage(read_part(&objects, 900..1_000, 1_000));
    assert_eq!(read_part(&objects, 5..10, 1_000).unwrap(), [vec![7; 5]]);
}

#[test]
fn an_extent_is_damaged_only_if_the_wrong_bytes_are_its_pack_s() {
    let ((store, objects), key) = (start(), [1; 16]);
    let mut sealed = seal_blob(key, b"messages", &mut compressor());
    let extent = ColdExtent { length: sealed.len() as u32, key, ..ColdExtent::default() };
    let read = || RUNTIME.block_on(read_extent(&objects, &extent));
    objects.put(&extent.pack.to_string(), sealed.clone()).unwrap();
    assert_eq!(read().unwrap(), "messages");
    store.set_gateway(maintenance_page);
    assert_outage(read());
    store.set_gateway(|_| None);
    sealed[0] ^= 1;
    objects.put(&extent.pack.to_string(), sealed).unwrap();
    assert_damage(read());
}

#[test]
fn a_removal_fails_while_a_file_is_still_listed() {
    let (store, objects) = start();
    objects.put("a/b/file", vec![7]).unwrap();
    let names = || vec!["a/c/absent".to_owned(), "a/b/file".to_owned()];
    store.set_gateway(|request| (request.method() == Method::POST).then(|| reply(404, "No route")));
    assert_outage(objects.remove(names()));
    store.set_gateway(|_| None);
    objects.remove(names()).unwrap();
    assert!(store.files.lock().is_empty());
}

#[test]
fn a_command_outlasts_errors_of_a_bucket_that_has_worked() {
    let (store, objects) = start();
    let objects = Objects { patience: PATIENCE, ..objects };
    store.set_gateway(|_| Some(reply(400, "")));
    assert_outage(objects.sizes(""));
    store.set_gateway(|_| None);
    objects.sizes("").unwrap();
    let mut statuses = [400, 404].into_iter().chain([503; 12]);
    store.set_gateway(move |_| statuses.next().map(|status| reply(status, "")));
    objects.put("a/file", vec![7]).unwrap();
}

#[test]
fn an_upload_may_take_any_time_while_it_moves() {
    let (store, objects) = Store::start(Duration::from_secs(2));
    *store.time_per_mib.lock() = Duration::from_millis(100);
    objects.put("a/file", vec![7; 48 << 20]).unwrap();
    *store.time_per_mib.lock() = Duration::from_secs(1 << 30);
    assert_outage(objects.put("a/other", vec![7; 100]));
}

#[test]
fn an_address_that_lacks_a_slash_is_no_folder() {
    assert!(split_url("s3:/bucket/chat".as_ref()).is_some());
    assert!(
        matches!(Objects::open("s3:/bucket/chat".as_ref()), Err(Error::Refused(why)) if why.contains("s3://BUCKET"))
    );
}
