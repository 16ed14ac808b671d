//! Passes a backup's queries to the disk. They go to the worker of their shard, so no control step carries a page.

use runnel_model::backup::BackupRead;
use runnel_model::ids::ConnectionId;
use runnel_model::storage::Job;
use runnel_model::time::Instant;
use runnel_proto::grants::{Action, Scope};
use runnel_proto::wire::{BackupQuery, event};
use runnel_proto::{Code, Error, ShardId};
use runnel_shard::audit::Act;
use runnel_shard::context::{NodeView, Purpose};

use super::Worker;

impl Worker {
    pub(super) fn read_for_backup(
        &mut self,
        id: ConnectionId,
        query: BackupQuery,
        view: &NodeView,
        now: Instant,
    ) {
        if let Err(why) = self.admit_backup_query(id, query.id) {
            self.unbind(id, view, now);
            return self.local.clients.dismiss(id, why);
        }
        let Some(replica) = self.shards.get(ShardId(query.shard)) else {
            return self.local.clients.send(id, event::Kind::BackupPage(Default::default()));
        };
        let read = BackupRead { backup: query.id, space: replica.state.space, query: query.query };
        let job = self.local.jobs.expect(replica.shard, Purpose::Backup(id));
        self.local.jobs.push(Job::Backup(job, read));
    }

    fn admit_backup_query(&mut self, id: ConnectionId, backup: u64) -> Result<(), Error> {
        let connection = self.local.clients.all.get(&id).filter(|connection| !connection.closing);
        let connection =
            connection.ok_or_else(|| Error::new(Code::Unavailable, "the connection has ended"))?;
        let verdict = connection.grants.as_ref().map_or(Ok(()), |it| it.check(Action::Admin, Scope::Cluster));
        connection.report(Act::of_backup_read(backup), verdict.as_ref().err());
        verdict.inspect_err(|_| self.local.clients.forbidden += 1)?;
        match self.local.jobs.has_backup_read(id) {
            true => {
                Err(Error::new(Code::BadRequest, "a connection may have one query of a backup at a time"))
            }
            false => Ok(()),
        }
    }
}
