//! A cluster's own authority, kept in a folder.
//!
//! ```text
//! ca.key            signs; no node or client needs it
//! ca.pem            the authorities to trust, the newest first; for clients
//! HOST/ca.pem       a copy
//! HOST/node.pem     valid for the node name, and for the names in HOST/names
//! HOST/node.key
//! ```
//!
//! Each file is replaced in one step, and a key is never readable by anyone but its owner.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::ServerName;

use crate::pem::text;
use crate::{Error, Files, NODE_NAME, pem};

/// No node's certificate may be made for longer.
pub const AUTHORITY_LIFE: Duration = Duration::from_hours(20 * 365 * 24);
/// A certificate is valid from so long ago, for machines whose clocks are behind.
const BACKDATED: Duration = Duration::from_hours(24);
const END_OF_CERTIFICATE: &str = "-----END CERTIFICATE-----";
/// So that a node can be asked about itself from its own machine.
const OWN_MACHINE: [&str; 2] = ["localhost", "127.0.0.1"];
/// The library's default, P-384, costs a node more at each handshake.
const CURVE: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// See the module.
pub struct Authority {
    folder: PathBuf,
    key: KeyPair,
}

impl Authority {
    /// Makes a new one, in a folder that has none.
    pub fn create(folder: &Path) -> Result<Authority, Error> {
        if ["ca.key", "ca.pem"].iter().any(|name| folder.join(name).exists()) {
            return Err(Error::new(folder, "it has an authority already; use `runnel certs add` or `renew`"));
        }
        fs::create_dir_all(folder).map_err(|error| Error::new(folder, error))?;
        Authority::ahead_of(folder, "")
    }

    /// Reads the one in a folder.
    pub fn open(folder: &Path) -> Result<Authority, Error> {
        let file = folder.join("ca.key");
        let key =
            KeyPair::from_pem(&text(&file)?).map_err(|_| Error::new(&file, "it holds no usable key"))?;
        Ok(Authority { folder: folder.to_owned(), key })
    }

    fn ahead_of(folder: &Path, older: &str) -> Result<Authority, Error> {
        let failed = |error| Error::new(folder, error);
        let authority =
            Authority { folder: folder.to_owned(), key: KeyPair::generate_for(CURVE).map_err(failed)? };
        let certificate = authority.own_parameters().self_signed(&authority.key).map_err(failed)?;
        // In this order, whichever key a crash leaves is one that is trusted.
        authority.trust(&(certificate.pem() + older))?;
        write(&folder.join("ca.key"), &authority.key.serialize_pem(), SECRET)?;
        Ok(authority)
    }

    /// The file that clients need.
    pub fn certificate_file(&self) -> PathBuf {
        self.folder.join("ca.pem")
    }

    /// The nodes' folders.
    pub fn nodes(&self) -> Result<Vec<PathBuf>, Error> {
        let entries = fs::read_dir(&self.folder).map_err(|error| Error::new(&self.folder, error))?;
        let mut nodes: Vec<PathBuf> = entries.flatten().map(|entry| entry.path()).collect();
        nodes.retain(|node| node.join("names").exists());
        nodes.sort();
        Ok(nodes)
    }

    /// Makes a folder for the node that is reached by these names, and calls it by the first.
    pub fn add(&self, names: &[String], life: Duration) -> Result<PathBuf, Error> {
        check_names(names)?;
        let node = self.folder.join(names[0].trim_start_matches("*."));
        if node.join("names").exists() {
            return Err(Error::new(&node, "that node has a certificate already; use `runnel certs renew`"));
        }
        fs::create_dir_all(&node).map_err(|error| Error::new(&node, error))?;
        write(&node.join("names"), &(names.join("\n") + "\n"), PUBLIC)?;
        self.renew(&node, life)?;
        Ok(node)
    }

    /// Puts a new key and certificate in a node's folder.
    pub fn renew(&self, node: &Path, life: Duration) -> Result<(), Error> {
        let mut names: Vec<String> = text(&node.join("names"))?.split_whitespace().map(Into::into).collect();
        check_names(&names)?;
        for name in OWN_MACHINE.into_iter().chain([NODE_NAME]) {
            names.extend((!names.iter().any(|named| named == name)).then(|| name.to_owned()));
        }
        let files = Files::in_folder(node);
        let (certificate, key) = self.issue(&names, life)?;
        write(&files.authority, &text(&self.certificate_file())?, PUBLIC)?;
        write(&files.key, &key, SECRET)?;
        write(&files.certificate, &certificate, PUBLIC)
    }

    /// A certificate for just these names, and its key, as PEM. Without the node name it makes no node.
    pub fn issue(&self, names: &[String], life: Duration) -> Result<(String, String), Error> {
        let failed = |error| Error::new(&self.folder, error);
        let mut parameters = parameters(&format!("Runnel {}", names[0]), life);
        parameters.subject_alt_names = CertificateParams::new(names).map_err(failed)?.subject_alt_names;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(CURVE).map_err(failed)?;
        let certificate = parameters.signed_by(&key, &Issuer::new(self.own_parameters(), &self.key));
        Ok((certificate.map_err(failed)?.pem(), key.serialize_pem()))
    }

    /// Makes a new authority, which signs from now on. The older ones are still trusted.
    pub fn replace(self) -> Result<Authority, Error> {
        Authority::ahead_of(&self.folder, &text(&self.certificate_file())?)
    }

    /// Stops trusting all but the newest authority, unless a node's certificate depends on them.
    pub fn drop_older(&self) -> Result<(), Error> {
        let all = text(&self.certificate_file())?;
        let newest = all.split_inclusive(END_OF_CERTIFICATE).next().unwrap_or_default().to_owned() + "\n";
        let roots = pem::roots(&self.certificate_file(), newest.as_bytes())?;
        let algorithms = crate::provider().signature_verification_algorithms.all;
        for node in self.nodes()? {
            let file = Files::in_folder(&node).certificate;
            let chain = pem::certificates(&file, &pem::read(&file)?)?;
            let now = rustls::pki_types::UnixTime::now();
            rustls::server::ParsedCertificate::try_from(&chain[0])
                .and_then(|parsed| {
                    rustls::client::verify_server_cert_signed_by_trust_anchor(
                        &parsed,
                        &roots,
                        &[],
                        now,
                        algorithms,
                    )
                })
                .map_err(|_| {
                    Error::new(
                        &file,
                        "the newest authority does not vouch for it; `runnel certs renew` first",
                    )
                })?;
        }
        self.trust(&newest)
    }

    fn trust(&self, certificates: &str) -> Result<(), Error> {
        write(&self.certificate_file(), certificates, PUBLIC)?;
        let copy = |node: &PathBuf| write(&Files::in_folder(node).authority, certificates, PUBLIC);
        self.nodes()?.iter().try_for_each(copy)
    }

    /// The name comes from the key, so that no two authorities share one and the key alone is enough to sign.
    fn own_parameters(&self) -> CertificateParams {
        let mark: String = self.key.public_key_raw()[1..9].iter().map(|byte| format!("{byte:02x}")).collect();
        let mut parameters = parameters(&format!("Runnel authority {mark}"), AUTHORITY_LIFE);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        parameters
    }
}

/// Fails unless each is a host's name, an IP address, or a name that begins with `*.`.
pub fn check_names(names: &[String]) -> Result<(), Error> {
    let is_bad = |name: &&String| ServerName::try_from(name.strip_prefix("*.").unwrap_or(name)).is_err();
    match names.iter().find(is_bad).map(String::as_str).or(names.is_empty().then_some("")) {
        Some(bad) => Err(Error::new(bad.as_ref(), "give a host's name or an IP address, without a port")),
        None => Ok(()),
    }
}

fn parameters(name: &str, life: Duration) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    // The standard allows no more.
    parameters.distinguished_name.push(DnType::CommonName, name.chars().take(64).collect::<String>());
    let now = time::OffsetDateTime::from(SystemTime::now());
    (parameters.not_before, parameters.not_after) = (now - BACKDATED, now + life.min(AUTHORITY_LIFE));
    parameters
}

fn write(file: &Path, text: &str, mode: u32) -> Result<(), Error> {
    // Nodes may read a symbolic link's target, so the link stays.
    let file = &fs::canonicalize(file).unwrap_or_else(|_| file.to_owned());
    let draft = file.with_added_extension("new");
    // One that a crash has left could have another mode.
    let _ = fs::remove_file(&draft);
    let opened = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft);
    opened
        .and_then(|mut opened| opened.write_all(text.as_bytes()).and_then(|()| opened.sync_all()))
        .and_then(|()| fs::rename(&draft, file))
        .map_err(|error| Error::new(file, error))
}
