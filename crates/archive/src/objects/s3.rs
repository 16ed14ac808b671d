//! How requests reach an S3-compatible store.
//!
//! The library's own HTTP client follows redirects, limits a whole request however well it is moving, and takes any page for an
//! empty listing. [`Transport`] does none of that.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream;
use http_body_util::BodyExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions, RetryConfig};
use reqwest::Certificate;
use reqwest::header::{CONTENT_LENGTH, HeaderMap};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// A request fails once none of its bytes has moved for this long.
pub const STALL_TIME: Duration = Duration::from_secs(60);
const CONNECT_TIME: Duration = Duration::from_secs(5);
/// An upload's progress is seen in steps of this size.
const CHUNK_BYTES: usize = 64 << 10;
/// The library repeats a request only within this time of its start. [`super::Objects`] decides about later attempts.
const QUICK_RETRY_TIME: Duration = Duration::from_secs(2);

/// Takes the variables that AWS's own tools read.
pub fn from_environment(bucket: &str) -> Result<AmazonS3Builder, &'static str> {
    use AmazonS3ConfigKey::{
        AccessKeyId, ContainerCredentialsFullUri, ContainerCredentialsRelativeUri, Endpoint,
        MetadataEndpoint, S3Endpoint, WebIdentityTokenFile,
    };
    if bucket.is_empty() || !bucket.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it)) {
        return Err("a bucket's name has only letters, digits, dots, hyphens and underscores");
    }
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Otherwise the library would spend minutes on a metadata service that most machines lack.
    let sources = [
        AccessKeyId,
        WebIdentityTokenFile,
        ContainerCredentialsRelativeUri,
        ContainerCredentialsFullUri,
        MetadataEndpoint,
    ];
    if sources.iter().all(|source| builder.get_config_value(source).is_none()) {
        return Err(
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for an instance's role",
        );
    }
    match [S3Endpoint, Endpoint].iter().find_map(|key| builder.get_config_value(key)) {
        Some(url) if url.starts_with("http://") => Ok(builder.with_allow_http(true)),
        Some(url) if !url.starts_with("https://") => {
            Err("AWS_ENDPOINT_URL must start with https:// or http://")
        }
        _ => Ok(builder),
    }
}

/// The authorities that `AWS_CA_BUNDLE` puts in place of the system's.
fn read_bundle(file: &Path) -> Result<Vec<Certificate>, Box<dyn std::error::Error>> {
    runnel_tls::read_certificates(file)?.iter().map(|it| Ok(Certificate::from_der(it)?)).collect()
}

/// Makes no request.
pub fn client(builder: AmazonS3Builder, stall_time: Duration) -> object_store::Result<AmazonS3> {
    let retries = RetryConfig { retry_timeout: QUICK_RETRY_TIME, ..RetryConfig::default() };
    builder.with_http_connector(Connector { stall_time }).with_retry(retries).build()
}

#[derive(Debug)]
struct Connector {
    stall_time: Duration,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allows_http =
            options.get_config_value(&ClientConfigKey::AllowHttp).is_some_and(|it| it == "true");
        let builder = || {
            reqwest::Client::builder()
                .user_agent("runnel")
                .https_only(!allows_http)
                .http1_only()
                .redirect(reqwest::redirect::Policy::none())
                .connect_timeout(CONNECT_TIME)
        };
        let client = match std::env::var_os("AWS_CA_BUNDLE").filter(|file| !file.is_empty()) {
            Some(file) => {
                let authorities =
                    read_bundle(file.as_ref()).map_err(|cause| object_store::Error::Generic {
                        store: "S3",
                        source: format!("AWS_CA_BUNDLE: {cause}").into(),
                    })?;
                builder().tls_certs_only(authorities).build()
            }
            // A store without TLS needs no authorities, and the system may have none. The source of a role's keys may need them.
            None if allows_http => builder().build().or_else(|_| builder().tls_certs_only([]).build()),
            None => builder().build(),
        };
        let client =
            client.map_err(|cause| object_store::Error::Generic { store: "S3", source: cause.into() })?;
        Ok(HttpClient::new(Transport { client, stall_time: self.stall_time }))
    }
}

/// See the module.
#[derive(Debug)]
struct Transport {
    client: reqwest::Client,
    stall_time: Duration,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let mut answer = self.send(request).await?;
        let mut body = Vec::new();
        while let Some(chunk) =
            timeout(self.stall_time, answer.chunk()).await.map_err(|_| self.stalled())?.map_err(failed)?
        {
            body.extend_from_slice(&chunk);
        }
        if is_listing
            && answer.status().is_success()
            && !String::from_utf8_lossy(&body).contains("ListBucket")
        {
            let why =
                io::Error::other("the answer is no listing of a bucket, and may be a gateway's own page");
            return Err(HttpError::new(HttpErrorKind::Decode, why));
        }
        let mut response = HttpResponse::new(body.into());
        (*response.status_mut(), *response.headers_mut()) = (answer.status(), answer.headers().clone());
        Ok(response)
    }
}

impl Transport {
    /// Sends a request, and waits for the head of its answer.
    async fn send(&self, request: HttpRequest) -> Result<reqwest::Response, HttpError> {
        let ((head, body), (progress, mut has_moved)) = (request.into_parts(), watch::channel(()));
        let mut request = self.client.request(head.method, head.uri.to_string()).headers(head.headers);
        let mut unsent = body.collect().await?.to_bytes();
        if !unsent.is_empty() {
            let length = HeaderMap::from_iter([(CONTENT_LENGTH, unsent.len().into())]);
            let next_chunk = move || {
                progress.send_replace(());
                let chunk = unsent.split_to(unsent.len().min(CHUNK_BYTES));
                (!chunk.is_empty()).then_some(io::Result::<Bytes>::Ok(chunk))
            };
            request = request
                .headers(length)
                .body(reqwest::Body::wrap_stream(stream::iter(std::iter::from_fn(next_chunk))));
        }
        let (began, mut answer) = (Instant::now(), std::pin::pin!(request.send()));
        loop {
            // What has been handed over may still be in buffers on the way, and a slow link takes long to empty those.
            let patience = self.stall_time + began.elapsed();
            tokio::select! {
                answer = &mut answer => return answer.map_err(failed),
                Ok(()) = has_moved.changed() => {}
                () = sleep(patience) => return Err(self.stalled()),
            }
        }
    }

    fn stalled(&self) -> HttpError {
        let why = format!("nothing has been sent or received for {:?}", self.stall_time);
        HttpError::new(HttpErrorKind::Timeout, io::Error::other(why))
    }
}

/// Keeps the innermost cause, since the outer ones say only that a request has failed.
fn failed(error: reqwest::Error) -> HttpError {
    let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Interrupted };
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    HttpError::new(kind, io::Error::other(causes.last().expect("there is a first").to_string()))
}
