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
        Ok(certificates) if certificates.len() < beginnings(pem) => Err(Error::new(
            file,
            "each BEGIN CERTIFICATE must start its line, with no byte-order mark before it",
        )),
        Ok(certificates) => Ok(certificates),
        Err(_) => Err(Error::new(file, "its PEM is malformed, or half written")),
    }
}

/// How many certificates were meant. The parser passes over any that does not start its line, as after a careless `cat`.
fn beginnings(pem: &[u8]) -> usize {
    let is_meant = |line: &&str| line.contains("-----BEGIN CERTIFICATE-----") && !line.starts_with('#');
    String::from_utf8_lossy(pem).lines().filter(is_meant).count()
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
