//! A node's part in an upgrade. `runnel_cluster::control::check_finalize` is in the module that has the steps.

use runnel_proto::versions::FIRST_ROLLING_FORMAT;

use super::Node;

impl Node {
    /// The driver has durably stamped the folder with this format. It does so when [`Cluster::stamp`](runnel_proto::wire::Cluster::stamp) rises.
    pub fn set_stamp(&mut self, format: u32) {
        self.view.health.stamp = format;
    }

    /// A disk that was lost or rolled back may lack the stamp, although the others already write the new format.
    pub(super) fn is_stamped(&self) -> bool {
        self.view.health.stamp.max(FIRST_ROLLING_FORMAT) >= self.view.cluster.stamp()
    }

    /// The format that the cluster requires, if this release does not read it. The node then heeds no peer, and the driver must stop it.
    pub fn unreadable_format(&self) -> Option<u32> {
        Some(self.view.cluster.stamp().max(self.highest_stamp_heard))
            .filter(|&format| format > self.view.config.newest_format)
    }
}
