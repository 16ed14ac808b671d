//! A node's certificate, its key and the authorities that it trusts, kept in step with their files.
//!
//! The three change together or not at all, and only to a set with which the node would accept itself.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use rustls::CertificateError::ExpiredContext;
use rustls::Error::InvalidCertificate;
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ServerConfig, ServerConnection};

use crate::{Error, NODE_NAME, pem, provider};

/// Files are taken up when two looks in a row find them the same, so not while they are being copied.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long before a certificate ends the log begins to say so.
const NOTICE: Duration = Duration::from_hours(14 * 24);
/// How often the log repeats that, or that the files can't be used.
const REMIND: Duration = Duration::from_hours(1);

/// Where a node's credentials are.
#[derive(Clone, Debug)]
pub struct Files {
    /// Its certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
    /// The certificates of one or more authorities.
    pub authority: PathBuf,
    /// The name for which a certificate must be valid to make a node.
    pub node_name: String,
}

impl Files {
    /// Those in a folder that `runnel certs` has made for a node.
    pub fn in_folder(folder: &Path) -> Files {
        Files {
            certificate: folder.join("node.pem"),
            key: folder.join("node.key"),
            authority: folder.join("ca.pem"),
            node_name: NODE_NAME.into(),
        }
    }

    fn read(&self) -> Result<Contents, Error> {
        Ok([pem::read(&self.certificate)?, pem::read(&self.key)?, pem::read(&self.authority)?])
    }
}

type Contents = [Vec<u8>; 3];

/// See the module.
pub struct Credentials {
    files: Files,
    node_name: ServerName<'static>,
    /// The name by which clients reach this node.
    host: OnceLock<ServerName<'static>>,
    current: RwLock<Arc<Loaded>>,
    has_refused_files: AtomicBool,
}

struct Loaded {
    contents: Contents,
    own: Arc<CertifiedKey>,
    verifier: Arc<dyn ClientCertVerifier>,
    server: Arc<ServerConfig>,
    client: Arc<ClientConfig>,
    anonymous_client: Arc<ClientConfig>,
}

impl Credentials {
    /// Reads the files, and follows them on a thread that ends when the result is dropped.
    pub fn follow(files: Files) -> Result<Arc<Credentials>, Error> {
        let node_name = ServerName::try_from(files.node_name.clone())
            .map_err(|_| Error::new(files.node_name.as_ref(), "the node name must be a DNS name"))?;
        let current = RwLock::new(Arc::new(Loaded::new(&files, files.read()?, &node_name)?));
        let credentials = Arc::new(Credentials {
            files,
            node_name,
            host: OnceLock::new(),
            current,
            has_refused_files: false.into(),
        });
        let followed = Arc::downgrade(&credentials);
        let thread = std::thread::Builder::new().name("certificates".into());
        thread
            .spawn(|| watch(followed))
            .map_err(|error| Error::new(&credentials.files.certificate, error))?;
        Ok(credentials)
    }

    /// Refuses from now on any renewal that loses this host's name, as another node's certificate would.
    pub fn keep_name(&self, host: &str) {
        _ = ServerName::try_from(host.to_owned()).map(|name| self.host.set(name));
    }

    /// For accepting one connection of Runnel's protocol. A caller may show a certificate, and need not.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.current.read().server.clone()
    }

    /// For dialling another node once, under [`Self::node_name`]. It shows this node's certificate.
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.current.read().client.clone()
    }

    /// For relaying one client's connection to another node, under [`Self::node_name`]. A node's certificate has every
    /// right, so it is shown only on behalf of a client that has shown one itself.
    pub fn relay_config(&self, client_is_node: bool) -> Arc<ClientConfig> {
        let current = self.current.read();
        if client_is_node { current.client.clone() } else { current.anonymous_client.clone() }
    }

    /// For a web server, which may keep it: it follows rotation, and asks no browser for a certificate.
    /// It also speaks TLS 1.2, which is the most that many proxies offer to their upstreams.
    pub fn web_server_config(self: &Arc<Self>) -> Arc<ServerConfig> {
        let builder =
            ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13, &TLS12]);
        Arc::new(
            builder.expect("the provider has both").with_no_client_auth().with_cert_resolver(self.clone()),
        )
    }

    /// The name for which every node's certificate is valid.
    pub fn node_name(&self) -> ServerName<'static> {
        self.node_name.clone()
    }

    /// Whether the caller has shown a node's certificate. The handshake has checked who signed it.
    pub fn is_node(&self, connection: &ServerConnection) -> bool {
        let shown = connection.peer_certificates().and_then(<[_]>::first);
        !connection.is_handshaking() && shown.is_some_and(|shown| has_name(shown, &self.node_name))
    }

    /// Whether the files can't be used as they are, so that earlier ones are in force.
    pub fn has_refused_files(&self) -> bool {
        self.has_refused_files.load(Relaxed)
    }

    /// How long the node's certificate, and any intermediate ones, will still be valid.
    pub fn time_left(&self) -> Duration {
        let (loaded, now) = (self.current.read().clone(), UnixTime::now());
        let (first, rest) = (&loaded.own.cert[0], &loaded.own.cert[1..]);
        // The verifier names the end of a certificate that has expired by the time given, so no parser is needed.
        let mut end = UnixTime::since_unix_epoch(Duration::MAX);
        loop {
            match loaded.verifier.verify_client_cert(first, rest, end) {
                Ok(_) => return Duration::from_secs(end.as_secs().saturating_sub(now.as_secs())),
                Err(InvalidCertificate(ExpiredContext { not_after, .. })) if not_after < end => {
                    end = not_after
                }
                Err(_) => return Duration::ZERO,
            }
        }
    }

    fn take_up(&self, contents: Contents) -> Result<(), Error> {
        let loaded = Loaded::new(&self.files, contents, &self.node_name)?;
        if let Some(host) = self.host.get()
            && has_name(&self.current.read().own.cert[0], host)
            && !has_name(&loaded.own.cert[0], host)
        {
            let problem =
                format!("it lacks this node's name {}; if that is meant, restart the node", host.to_str());
            return Err(Error::new(&self.files.certificate, problem));
        }
        *self.current.write() = Arc::new(loaded);
        tracing::info!("the TLS files have changed; new connections use them");
        Ok(())
    }

    fn warn_of_the_end(&self) {
        if self.time_left() < NOTICE {
            let file = self.files.certificate.display();
            tracing::warn!("{file} ends within 14 days, or has ended; renew it with `runnel certs renew`");
        }
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().own.clone())
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.files.fmt(formatter)
    }
}

fn watch(credentials: Weak<Credentials>) {
    let (mut seen, mut complained, mut remind_at) = (None, None, Instant::now());
    while let Some(credentials) = credentials.upgrade() {
        if Instant::now() >= remind_at {
            (remind_at, complained) = (Instant::now() + REMIND, None);
            credentials.warn_of_the_end();
        }
        let read = credentials.files.read();
        let contents = read.as_ref().ok().cloned();
        let is_steady = std::mem::replace(&mut seen, contents.clone()) == contents;
        if contents.as_ref() == Some(&credentials.current.read().contents) {
            complained = None;
        // The same files are tried again, since a certificate may not have been valid yet.
        } else if is_steady && let Err(error) = read.and_then(|contents| credentials.take_up(contents)) {
            let problem = Some((error.file.clone(), contents));
            if complained != problem {
                tracing::error!("{error}. Keeping the certificates that were last sound");
                complained = problem;
            }
        }
        credentials.has_refused_files.store(complained.is_some(), Relaxed);
        drop(credentials);
        std::thread::sleep(LOOK_EVERY);
    }
}

fn has_name(certificate: &CertificateDer, name: &ServerName) -> bool {
    ParsedCertificate::try_from(certificate).is_ok_and(|parsed| verify_server_name(&parsed, name).is_ok())
}

impl Loaded {
    fn new(files: &Files, contents: Contents, node_name: &ServerName) -> Result<Loaded, Error> {
        let (provider, [certificate, key, authority]) = (provider(), &contents);
        let chain = pem::certificates(&files.certificate, certificate)?;
        let roots = Arc::new(pem::roots(&files.authority, authority)?);
        let own = CertifiedKey::from_der(chain, pem::key(&files.key, key)?, &provider).map_err(|error| {
            Error::new(
                &files.key,
                format!("it is not a usable key of {}: {error}", files.certificate.display()),
            )
        })?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .allow_unauthenticated()
            .build()
            .map_err(|error| Error::new(&files.authority, error))?;

        let (first, rest, now) = (&own.cert[0], &own.cert[1..], UnixTime::now());
        let algorithms = provider.signature_verification_algorithms.all;
        ParsedCertificate::try_from(first)
            .and_then(|parsed| {
                verify_server_cert_signed_by_trust_anchor(&parsed, &roots, rest, now, algorithms)
            })
            .and_then(|()| verifier.verify_client_cert(first, rest, now))
            .map_err(|error| {
                let authority = files.authority.display();
                let problem = format!("{authority} does not vouch for it as a server and a client: {error}");
                Error::new(&files.certificate, problem)
            })?;
        if !has_name(first, node_name) {
            let problem =
                format!("it is not a node's certificate, for it lacks the name {}", files.node_name);
            return Err(Error::new(&files.certificate, problem));
        }

        let own = Arc::new(own);
        let resolver = Arc::new(SingleCertAndKey::from(own.clone()));
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(resolver.clone());
        server.send_tls13_tickets = 0;
        let mut client = crate::trust::trusting(roots.clone()).with_client_cert_resolver(resolver);
        client.resumption = Resumption::disabled();
        let mut anonymous_client = crate::trust::trusting(roots).with_no_client_auth();
        anonymous_client.resumption = Resumption::disabled();
        let (client, anonymous_client) = (Arc::new(client), Arc::new(anonymous_client));
        Ok(Loaded { contents, own, verifier, server: Arc::new(server), client, anonymous_client })
    }
}
