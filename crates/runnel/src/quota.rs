//! The flags that set a subject's quotas, for a topic or in a token.

use bytesize::ByteSize;
use runnel_auth::Quota;

// Quotas keep one user from taking the cluster's time or disks. They are off because they refuse sends, and no size
// suits every application. Set them wherever tokens go to browsers or tenants (journal 1721).
#[derive(Debug, clap::Args)]
pub struct QuotaFlags {
    /// A subject may send this many messages a second, in the whole cluster
    #[arg(long = "quota-messages-per-second", value_name = "N")]
    pub messages_per_second: Option<u64>,
    /// A subject may send this much a second, such as 64KiB
    #[arg(long = "quota-bytes-per-second", value_name = "SIZE", value_parser = parse_bytes)]
    pub bytes_per_second: Option<u64>,
    /// A subject may have this many clients, and as many live reads over HTTP
    #[arg(long = "quota-connections", value_name = "N")]
    pub connections: Option<u64>,
    /// A subject may have this much stored, such as 100MiB
    #[arg(long = "quota-stored-bytes", value_name = "SIZE", value_parser = parse_bytes)]
    pub stored_bytes: Option<u64>,
}

fn parse_bytes(text: &str) -> Result<u64, String> {
    text.parse::<ByteSize>().map(|size| size.as_u64())
}

impl QuotaFlags {
    pub fn for_token(&self) -> anyhow::Result<Quota> {
        let all = [self.messages_per_second, self.bytes_per_second, self.connections, self.stored_bytes];
        anyhow::ensure!(
            !all.contains(&Some(0)),
            "a token's quota can't be 0; leave it out to have the topic's"
        );
        let [messages_per_second, bytes_per_second, connections, stored_bytes] =
            all.map(Option::unwrap_or_default);
        Ok(Quota { messages_per_second, bytes_per_second, connections, stored_bytes })
    }
}

/// As in `20 messages/s, 100.0 MiB stored`. It is empty if nothing is limited.
pub fn describe(quota: Quota) -> String {
    let count = |amount: u64, unit| (amount != 0).then(|| format!("{amount} {unit}"));
    let size = |amount: u64, unit| (amount != 0).then(|| format!("{}{unit}", ByteSize(amount)));
    let parts = [
        count(quota.messages_per_second, "messages/s"),
        size(quota.bytes_per_second, "/s"),
        count(quota.connections, "connections"),
        size(quota.stored_bytes, " stored"),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", ")
}
