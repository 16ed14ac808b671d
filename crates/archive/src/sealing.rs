//! The envelope of manifests and plans: a checksum, the format's number, and encryption if the operator has given a key.

use std::path::Path;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use prost::Message;
use runnel_proto::versions::{DISK_FORMAT, Versions};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

const PLAIN: u8 = 0;
const ENCRYPTED: u8 = 1;

/// The operator's key to an archive.
#[derive(Clone)]
pub struct ArchiveKey([u8; 32]);

impl ArchiveKey {
    /// Reads a file of 64 hexadecimal digits.
    pub fn read(path: &Path) -> Result<ArchiveKey, Error> {
        let (text, mut key) = (std::fs::read(path).map_err(Error::io(path))?, [0; 32]);
        let digits = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text).trim_ascii();
        hex::decode_to_slice(digits, &mut key).map(|()| ArchiveKey(key)).map_err(|_| {
            let path = path.display();
            Error::Refused(format!(
                "{path} must have 64 hexadecimal digits in UTF-8, as `openssl rand -hex 32` prints"
            ))
        })
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("it has the right length"))
    }
}

/// `format` is that of the cluster that the file is about, so that its earlier release can use the archive until an upgrade is finalized.
pub fn seal(message: &impl Message, format: u32, key: Option<&ArchiveKey>) -> Vec<u8> {
    let (format, mut message) = (format.to_le_bytes(), message.encode_to_vec());
    let body = match key {
        None => [&format[..], &[PLAIN], &message].concat(),
        Some(key) => {
            let nonce: [u8; NONCE_LEN] = rand::random();
            key.cipher()
                .seal_in_place_append_tag(
                    Nonce::assume_unique_for_key(nonce),
                    Aad::from(format),
                    &mut message,
                )
                .expect("a manifest is far below the cipher's limit");
            [&format[..], &[ENCRYPTED], &nonce, &message].concat()
        }
    };
    [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
}

/// With a key, a file that is not encrypted is refused, since anybody who can write to the archive could have made it.
pub fn unseal<T: Message + Default>(bytes: &[u8], key: Option<&ArchiveKey>, path: &Path) -> Result<T, Error> {
    let (format, body) = bytes
        .split_first_chunk()
        .filter(|(hash, body)| u64::from_le_bytes(**hash) == xxh3_64(body))
        .and_then(|(_, body)| body.split_first_chunk())
        .ok_or_else(|| Error::damaged(path, "fails its checksum"))?;
    let refused = |why: &str| Error::Refused(format!("{} {why}", path.display()));
    let number = u32::from_le_bytes(*format);
    if DISK_FORMAT.agree(Versions::only(number)).is_err() {
        let why = format!(
            "has format {number}, and this runnel reads format {DISK_FORMAT}. Use the release that wrote it"
        );
        return Err(refused(&why));
    }
    let other_key = |why: &str| Error::OtherKey(format!("{} {why}", path.display()));
    let malformed = || Error::damaged(path, "can't be decoded");
    match (body.split_first(), key) {
        (Some((&PLAIN, message)), None) => T::decode(message).map_err(|_| malformed()),
        (Some((&PLAIN, _)), Some(_)) => Err(other_key(
            "is not encrypted. Leave out --key-file, or begin another archive for encrypted backups",
        )),
        (Some((&ENCRYPTED, _)), None) => Err(other_key("is encrypted. Give its key with --key-file")),
        (Some((&ENCRYPTED, rest)), Some(key)) => {
            let (nonce, sealed) = rest.split_first_chunk().ok_or_else(malformed)?;
            let mut sealed = sealed.to_vec();
            let opened = key.cipher().open_in_place(
                Nonce::assume_unique_for_key(*nonce),
                Aad::from(format),
                &mut sealed,
            );
            T::decode(&*opened.map_err(|_| other_key("was encrypted with another key"))?)
                .map_err(|_| malformed())
        }
        _ => Err(malformed()),
    }
}
