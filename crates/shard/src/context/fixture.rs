//! A context for tests of a shard, which need no node and no worker.

use runnel_model::config::Config;
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

use super::{Context, Local, NodeView, Outbox, Quotas, ReadContext};

pub struct Fixture {
    pub now: Instant,
    pub view: NodeView,
    pub local: Local,
    pub quotas: Quotas,
    pub out: Outbox,
}

impl Fixture {
    pub fn new(node: NodeId, cluster: Cluster, now: Instant) -> Fixture {
        let view = NodeView::new(node, Config::default(), cluster);
        let local = Local::new(&view.config, 0);
        let mut quotas = Quotas::default();
        quotas.applying.renew(u64::MAX, 0, u64::MAX);
        Fixture { now, view, local, quotas, out: Outbox::default() }
    }

    pub fn context(&mut self) -> Context<'_> {
        let Fixture { now, view, local, quotas, out } = self;
        Context { now: *now, view, local, quotas, out }
    }

    pub fn read(&self) -> ReadContext<'_> {
        let Fixture { now, view, local, quotas, out } = self;
        ReadContext { now: *now, view, local, quotas, out }
    }
}
