//! How a leader knows the clients by which the nodes' HTTP servers reach the cluster.
//!
//! Those servers report their own callers to the audit log, so a leader leaves out their reads. No name or certificate can earn
//! that. Each process draws a secret, its clients have that in their names, and it shows its peers only the secret's hash.

use std::fmt;

use sha2::{Digest, Sha256};

pub type Fingerprint = [u8; 32];

/// A process's secret.
#[derive(Clone)]
pub struct GatewayKey(String);

impl GatewayKey {
    /// The name for a client of this process, which serves the given purpose.
    pub fn client_name(&self, purpose: &str) -> String {
        format!("{purpose} {}", self.0)
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        GatewayKey::fingerprint_of(&self.0)
    }

    pub(crate) fn fingerprint_of(secret: &str) -> Fingerprint {
        Sha256::digest(secret).into()
    }
}

impl Default for GatewayKey {
    fn default() -> GatewayKey {
        GatewayKey(format!("{:032x}", rand::random::<u128>()))
    }
}

impl fmt::Debug for GatewayKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("GatewayKey")
    }
}
