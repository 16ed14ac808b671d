//! Reading PEM. The parser's own errors quote the file, which may be a key, so they are never passed on.

use std::path::Path;

use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::Error;

pub fn read(file: &Path) -> Result<Vec<u8>, Error> {
    text(file).map(String::into_bytes)
}

/// Decodes a file as its byte-order mark says, if it has one.
pub fn text(file: &Path) -> Result<String, Error> {
    let bytes = std::fs::read(file).map_err(|error| Error::new(file, error))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

pub fn certificates(file: &Path, pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    match CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if certificates.is_empty() => Err(Error::new(file, "it holds no PEM certificate")),
        Ok(certificates) => Ok(certificates),
        Err(_) => Err(Error::new(file, "its PEM is malformed, or half written")),
    }
}

pub fn key(file: &Path, pem: &[u8]) -> Result<PrivateKeyDer<'static>, Error> {
    PrivateKeyDer::from_pem_slice(pem)
        .map_err(|_| Error::new(file, "it holds no whole, unencrypted PEM private key"))
}

pub fn roots(file: &Path, pem: &[u8]) -> Result<RootCertStore, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(file, pem)? {
        roots.add(certificate).map_err(|error| Error::new(file, error))?;
    }
    Ok(roots)
}
