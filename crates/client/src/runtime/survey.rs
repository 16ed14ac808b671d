//! Asks every member of a cluster how it is, and [diagnoses](crate::diagnosis) their answers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use runnel_proto::wire::{Cluster, Member, NodeStatus};
use runnel_proto::{Code, Error, NodeId};
use tokio::time::Instant;

use super::client::Builder;
use super::node::Line;
use crate::diagnosis::Diagnosis;
use crate::protocol::{Failure, Outcome};

/// A leader calls its probe stalled after 3 s, so by this time every probe has a result. A handover takes less.
const PROBE_PATIENCE: Duration = Duration::from_secs(4);
/// The first pause before asking again about probes, and the longest. It doubles each time.
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));

/// What the members of a cluster said, and what follows from it.
#[derive(Debug)]
pub struct Survey {
    /// The description whose members were asked.
    pub cluster: Arc<Cluster>,
    /// In the order of its members.
    pub reports: Vec<Report>,
    /// What is wrong, if anything.
    pub diagnosis: Diagnosis,
}

/// One member's answer.
#[derive(Debug)]
pub struct Report {
    /// When it came.
    pub at: Instant,
    /// The member's status, or why there is none.
    pub status: Outcome<NodeStatus>,
}

impl Survey {
    /// The statuses of the members that answered.
    pub fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.reports.iter().filter_map(|report| report.status.as_ref().ok())
    }
}

impl Builder {
    /// Asks every member for its status, and has each idle shard commit an empty entry to show that it works.
    ///
    /// It needs no leader. A member has this builder's deadline for [each step](Builder::probe_node) of its answer, and
    /// a probe has 4 s more to end. If a member has a newer description than `cluster`, the survey is taken again
    /// with that one.
    pub async fn survey(&self, cluster: Arc<Cluster>) -> Survey {
        let survey = self.survey_members(cluster).await;
        match self.newer_description(&survey).await {
            Some(newer) => self.survey_members(newer).await,
            None => survey,
        }
    }

    async fn newer_description(&self, survey: &Survey) -> Option<Arc<Cluster>> {
        let known = &survey.cluster;
        let newest = survey.statuses().max_by_key(|status| status.cluster_version)?;
        let member = known.member(NodeId(newest.node)).filter(|_| newest.cluster_version > known.version)?;
        self.node_description(&member.address).await.ok().filter(|newer| newer.id == known.id)
    }

    async fn survey_members(&self, cluster: Arc<Cluster>) -> Survey {
        let mut lines: Vec<Option<Line>> = cluster.members.iter().map(|_| None).collect();
        let members = cluster.members.iter().zip(&mut lines);
        let reports = join_all(members.map(|(member, line)| self.report_of(member, line))).await;
        let mut survey = Survey { cluster, reports, diagnosis: Diagnosis::default() };
        let (give_up_at, mut pause) = (Instant::now() + PROBE_PATIENCE, PAUSES.0);
        loop {
            survey.diagnosis = Diagnosis::new(&survey.cluster, survey.statuses());
            let may_pass = survey.diagnosis.is_provisional() || survey.diagnosis.may_show_a_handover();
            if !may_pass || Instant::now() >= give_up_at {
                return survey;
            }
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(PAUSES.1);
            // A silent member would cost the whole deadline again.
            let members = survey.cluster.members.iter().zip(&mut lines).zip(&mut survey.reports);
            let answered = members.filter(|(_, report)| report.status.is_ok());
            join_all(
                answered.map(async |((member, line), report)| *report = self.report_of(member, line).await),
            )
            .await;
        }
    }

    async fn report_of(&self, member: &Member, line: &mut Option<Line>) -> Report {
        let status = match self.probe_on(line, &member.address).await {
            Ok(NodeStatus { node, .. }) if node != member.id => {
                let why = format!("node {node} answers at {}", member.address);
                Err(Failure::Refused(Error::new(Code::Unavailable, why)))
            }
            status => status,
        };
        Report { at: Instant::now(), status }
    }
}
