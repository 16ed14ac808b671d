//! Fetches an identity provider's keys, for a `--token-keys` that is an address.
//!
//! The last good set is also kept in the data folder, so that a node can restart while the provider is down.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use reqwest::Url;
use runnel_auth::{KeySet, Published};
use serde::{Deserialize, Serialize};

pub const DEFAULT_GRACE: Duration = Duration::from_secs(24 * 3_600);
const LEAST_GRACE: Duration = Duration::from_secs(20);
/// Or a quarter of the grace, if that is less.
const REFRESH: Duration = Duration::from_secs(60);
/// Between two fetches, however many tokens name unknown keys, and after one that has failed.
const LEAST_PAUSE: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BYTES: usize = 1 << 20;
/// A data folder may hold hidden files that are not the store's.
const KEPT_FILE: &str = ".token-keys.json";

#[derive(Deserialize, Serialize)]
struct Kept {
    address: String,
    fetched_at: SystemTime,
    keys: String,
}

struct Provider {
    url: Url,
    http: reqwest::Client,
    runtime: tokio::runtime::Runtime,
    kept_file: PathBuf,
}

/// The value of `--token-keys`, unless it names a file.
pub fn address(value: &Path) -> Option<&str> {
    value.to_str().filter(|text| text.contains("://"))
}

/// Gets the keys, and has a thread keep them current. They outlast the provider's outage for `grace`.
pub fn follow(address: &str, grace: Duration, data: &Path) -> Result<Arc<Published>> {
    ensure!(grace >= LEAST_GRACE, "--token-keys-grace must be at least {LEAST_GRACE:?}");
    let provider = Provider::new(address, data)?;
    let (keys, age, is_failing) = match provider.fetch() {
        Ok(keys) => (keys, Duration::ZERO, false),
        Err(error) => {
            let Some((keys, age)) = provider.kept().filter(|(_, age)| *age < grace) else {
                return Err(error);
            };
            tracing::warn!(?age, "starting with the token keys of an earlier run: {error:#}");
            (keys, age, true)
        }
    };
    let published = Arc::new(Published::new(provider.url.to_string(), grace, keys.into_bytes(), age));
    let own = published.clone();
    std::thread::Builder::new()
        .name("token_keys".into())
        .spawn(move || provider.refresh(&own, grace, is_failing))?;
    Ok(published)
}

impl Provider {
    fn new(address: &str, data: &Path) -> Result<Provider> {
        let url = Url::parse(address.trim())?;
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "the address may have no user or password"
        );
        let host = url.host_str().unwrap_or("").trim_matches(['[', ']']);
        let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        ensure!(
            url.scheme() == "https" || url.scheme() == "http" && is_loopback,
            "the address must begin with https://, since whoever could change the keys on their way could make any token"
        );
        let builder = reqwest::Client::builder().timeout(TIMEOUT).redirect(reqwest::redirect::Policy::none());
        // The runtime stands still between fetches, so it would not notice that a kept connection has been closed.
        let builder = builder.pool_max_idle_per_host(0).user_agent("runnel");
        let builder = if is_loopback { builder.no_proxy() } else { builder };
        let http = if url.scheme() == "https" { builder } else { builder.tls_certs_only([]) }.build()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Provider { url, http, runtime, kept_file: data.join(KEPT_FILE) })
    }

    fn refresh(&self, published: &Published, grace: Duration, mut is_failing: bool) {
        let mut is_over = false;
        loop {
            let pause = if is_failing { Duration::ZERO } else { REFRESH.min(grace / 4) - LEAST_PAUSE };
            std::thread::sleep(LEAST_PAUSE);
            published.wait_until_wanted(pause);
            let (began, fetched) = (Instant::now(), self.fetch());
            let was_over = std::mem::replace(&mut is_over, fetched.is_err() && published.age() >= grace);
            match (&fetched, std::mem::replace(&mut is_failing, fetched.is_err())) {
                (Ok(_), true) => tracing::info!("the token keys can be fetched again"),
                (Err(error), _) if is_over && !was_over => {
                    tracing::error!("refusing all access tokens, since --token-keys-grace is over: {error:#}")
                }
                (Err(error), false) => {
                    let grace = humantime::format_duration(grace);
                    tracing::warn!("keeping the token keys until they are {grace} old: {error:#}")
                }
                _ => {}
            }
            published.fetched(began, fetched.ok().map(String::into_bytes));
        }
    }

    fn fetch(&self) -> Result<String> {
        let download = async {
            let mut response =
                self.http.get(self.url.clone()).send().await.map_err(reqwest::Error::without_url)?;
            ensure!(response.status() == 200, "it answers {}", response.status());
            let mut body = Vec::new();
            while let Some(chunk) = response.chunk().await? {
                body.extend_from_slice(&chunk);
                ensure!(body.len() <= MAX_BYTES, "its answer has more than {MAX_BYTES} bytes");
            }
            KeySet::parse(&body).context("give the `jwks_uri` of the provider's OpenID configuration")?;
            Ok(String::from_utf8(body)?)
        };
        let keys = self.runtime.block_on(download).with_context(|| format!("can't fetch {}", self.url))?;
        if let Err(error) = self.keep(&keys) {
            tracing::warn!(%error, "can't keep the token keys, so a restart may need the provider");
            // An older copy may have a key that has been withdrawn.
            if self.kept().is_none_or(|(kept, _)| kept != keys) {
                _ = fs::remove_file(&self.kept_file);
            }
        }
        Ok(keys)
    }

    fn keep(&self, keys: &str) -> std::io::Result<()> {
        let kept = Kept { address: self.url.to_string(), fetched_at: SystemTime::now(), keys: keys.into() };
        let draft = self.kept_file.with_extension("new");
        self.kept_file.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(&draft, serde_json::to_vec(&kept)?)?;
        fs::File::open(&draft)?.sync_data()?;
        fs::rename(draft, &self.kept_file)
    }

    /// The keys of an earlier run, and their age. If the clock has gone back, that is unknown, so they do not count.
    fn kept(&self) -> Option<(String, Duration)> {
        let kept: Kept = serde_json::from_slice(&fs::read(&self.kept_file).ok()?).ok()?;
        (kept.address == self.url.as_str()).then_some((kept.keys, kept.fetched_at.elapsed().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use runnel_auth::Signer;

    use super::*;

    #[test]
    fn a_copy_that_cannot_be_replaced_does_not_bring_a_withdrawn_key_back() {
        let (listener, data) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
        let address = format!("http://{}", listener.local_addr().unwrap());
        let [old, new] = [(); 2].map(|()| {
            let mut set = KeySet::default();
            set.add(&Signer::generate());
            set.to_json()
        });
        let answers = [old.clone(), old, new];
        std::thread::spawn(move || {
            for (keys, stream) in answers.iter().zip(listener.incoming()) {
                let mut stream = stream.unwrap();
                BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
                write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{keys}", keys.len()).unwrap();
            }
        });
        let provider = Provider::new(&address, data.path()).unwrap();
        provider.fetch().unwrap();
        fs::create_dir(provider.kept_file.with_extension("new")).unwrap();
        for is_still_good in [true, false] {
            provider.fetch().unwrap();
            assert_eq!(provider.kept().is_some(), is_still_good);
        }
    }
}
