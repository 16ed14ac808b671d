//! What `--audit-log` means.

use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use runnel_node::{AuditLog, Config};

/// Whether the flag's value names a file.
pub fn is_file(value: &Path) -> bool {
    !matches!(value.to_str(), Some("" | "-" | "off"))
}

pub fn start(value: Option<&Path>, node: &Config) -> Result<Option<Arc<AuditLog>>> {
    let value = value.filter(|value| !value.as_os_str().is_empty());
    if value.map_or(node.token_keys.is_none(), |value| value == "off") {
        return Ok(None);
    }
    let file = value.filter(|value| is_file(value));
    if let Some(file) = file {
        anyhow::ensure!(
            !resolve(file)?.starts_with(resolve(&node.data)?),
            "--audit-log must lie outside --data: its lines name channels, and deleted names are erased from that folder"
        );
    }
    let log = AuditLog::start(file, node.advertise.as_ref().unwrap_or(&node.listen), &node.data);
    Ok(Some(log.with_context(|| format!("opening --audit-log {}", file.unwrap_or("-".as_ref()).display()))?))
}

/// Follows the links in as much of a path as exists.
fn resolve(path: &Path) -> Result<PathBuf> {
    let path = path::absolute(path)?;
    let through = |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    Ok(path.ancestors().find_map(through).unwrap_or_else(|| path.clone()))
}
