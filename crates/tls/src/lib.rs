//! Runnel's certificates: making them, trusting them, and following their rotation.
//!
//! A certificate makes a node only if the cluster's authority has signed it for the [node name](NODE_NAME). Files
//! that have changed are used only if they are sound together, and no error repeats what a file holds. Only
//! TLS 1.3 is spoken, and no session is resumed, so each connection is judged by the files of its own time.

#![deny(missing_docs)]

#[cfg(feature = "authority")]
pub mod authority;
mod credentials;
pub mod names;
mod pem;
mod trust;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::pki_types::CertificateDer;
use rustls::{AlertDescription, CertificateError, InvalidMessage};

pub use credentials::{Credentials, Files};
pub use trust::Tls;

/// What a node's certificate is for, beside its hosts. No web server has a reason to be given this name.
pub const NODE_NAME: &str = "runnel-node.invalid";

/// A file that can't be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct Error {
    file: PathBuf,
    problem: String,
}

impl Error {
    fn new(file: &Path, problem: impl ToString) -> Error {
        Error { file: file.to_owned(), problem: problem.to_string() }
    }
}

/// The certificates in a PEM file. There is at least one.
pub fn read_certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    pem::certificates(file, &pem::read(file)?)
}

fn provider() -> Arc<CryptoProvider> {
    // Without P-384, which callers with an older OpenSSL would get, and which any caller could make a node pay for.
    let kx_groups = vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..default_provider() })
}

/// Says what to do about a handshake that has failed at the end that dialled.
pub fn explain(error: io::Error) -> io::Error {
    let advice = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidMessage(InvalidMessage::InvalidContentType)) => {
            "the node does not speak TLS; start it with --tls, or connect without"
        }
        Some(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {
            "the node's certificate is from an authority that is not trusted here; check --tls-ca"
        }
        Some(rustls::Error::AlertReceived(AlertDescription::UnknownCA)) => {
            "the node does not trust the authority of this end's certificate"
        }
        Some(cause) => return io::Error::new(error.kind(), format!("TLS failed: {cause}")),
        None if error.kind() == io::ErrorKind::WouldBlock => "the TLS handshake took too long",
        None => return io::Error::new(error.kind(), format!("the TLS handshake was cut short: {error}")),
    };
    io::Error::new(error.kind(), advice)
}
