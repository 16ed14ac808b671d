//! Whom a client takes for a node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::client::WantsClientCert;
use rustls::pki_types::ServerName;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};

use crate::{Credentials, Error, pem, provider};

/// A dial reads the authority's file again if that was last done longer ago than this.
const FRESH: Duration = Duration::from_millis(250);

/// How a client checks the nodes that it connects to. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Tls {
    source: Source,
    name: Option<String>,
}

#[derive(Clone, Debug)]
enum Source {
    System(Arc<ClientConfig>),
    File(Arc<Mutex<Authority>>),
    Node(Arc<Credentials>),
}

#[derive(Debug)]
struct Authority {
    file: PathBuf,
    config: Arc<ClientConfig>,
    read_at: Instant,
}

impl Tls {
    /// Trusts the authorities in a PEM file. New connections follow changes to it, if they are sound.
    pub fn with_authority(file: impl Into<PathBuf>) -> Result<Tls, Error> {
        let file = file.into();
        let authority = Authority { config: read(&file)?, file, read_at: Instant::now() };
        Ok(Tls { source: Source::File(Arc::new(Mutex::new(authority))), name: None })
    }

    /// Trusts the authorities that the system trusts now.
    pub fn with_system_roots() -> Result<Tls, Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        if roots.is_empty() {
            return Err(Error::new(
                "the system's roots".as_ref(),
                "there are none; name an authority's file",
            ));
        }
        Ok(Tls { source: Source::System(Arc::new(trusting(roots).with_no_client_auth())), name: None })
    }

    /// For a node's own calls to its cluster: it shows the node's certificate, and trusts other nodes.
    pub fn of_node(credentials: Arc<Credentials>) -> Tls {
        Tls { name: Some(credentials.node_name().to_str().into()), source: Source::Node(credentials) }
    }

    /// Expects this name in every node's certificate, in place of the host that is dialled.
    #[must_use]
    pub fn expecting(self, name: impl Into<String>) -> Tls {
        Tls { name: Some(name.into()), ..self }
    }

    /// The settings for one connection to `host:port`.
    pub fn towards(&self, address: &str) -> io::Result<(Arc<ClientConfig>, ServerName<'static>)> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = self.name.as_deref().unwrap_or(host);
        let name = ServerName::try_from(name.to_owned())
            .map_err(|_| io::Error::other(format!("no certificate can be for the name {name:?}")))?;
        let config = match &self.source {
            Source::System(config) => config.clone(),
            Source::File(authority) => authority.lock().config(),
            Source::Node(credentials) => credentials.client_config(),
        };
        Ok((config, name))
    }
}

impl Authority {
    fn config(&mut self) -> Arc<ClientConfig> {
        if self.read_at.elapsed() >= FRESH {
            self.read_at = Instant::now();
            match read(&self.file) {
                Ok(config) => self.config = config,
                Err(error) => tracing::warn!("{error}. Keeping the authorities that were last sound"),
            }
        }
        self.config.clone()
    }
}

fn read(file: &Path) -> Result<Arc<ClientConfig>, Error> {
    Ok(Arc::new(trusting(pem::roots(file, &pem::read(file)?)?).with_no_client_auth()))
}

pub(crate) fn trusting(roots: impl Into<Arc<RootCertStore>>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    builder.expect("the provider has TLS 1.3").with_root_certificates(roots)
}
