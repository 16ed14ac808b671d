//! Gray failures: a node that works, but badly, either throughout a fault or on and off.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::network::Loss;
use crate::cluster::slow_disks::SlowDisks;
use crate::time::Moment;

#[derive(Debug)]
pub enum Symptom {
    Loss(Loss),
    SlowSyncs { disks: Arc<SlowDisks>, pid: u32, delay: Duration },
    CappedDisk { disks: Arc<SlowDisks>, pid: u32, mib_per_s: u32 },
}

/// One node's gray failure.
#[derive(Debug)]
pub struct Gray {
    symptom: Symptom,
    began: Moment,
    /// How long it is on, and then off, in turn. With zero it stays on.
    period: Duration,
    is_on: bool,
}

impl Gray {
    pub fn begin(symptom: Symptom, period: Duration, now: Moment) -> Result<Gray> {
        let mut gray = Gray { symptom, began: now, period, is_on: false };
        gray.switch(true).map(|()| gray)
    }

    /// Switches it on or off, if that is due.
    pub fn tend(&mut self, now: Moment) -> Result<()> {
        let periods = now.since(self.began).as_micros().checked_div(self.period.as_micros());
        self.switch(periods.is_none_or(|periods| periods.is_multiple_of(2)))
    }

    pub fn end(mut self) -> Result<()> {
        self.switch(false)
    }

    fn switch(&mut self, is_on: bool) -> Result<()> {
        if std::mem::replace(&mut self.is_on, is_on) == is_on {
            return Ok(());
        }
        match &self.symptom {
            Symptom::Loss(loss) if is_on => loss.begin(),
            Symptom::Loss(loss) => loss.end(),
            Symptom::SlowSyncs { disks, pid, delay } => disks.delay_syncs(*pid, *delay * u32::from(is_on)),
            Symptom::CappedDisk { disks, pid, mib_per_s } => {
                disks.cap_writes(Some(*pid), mib_per_s * u32::from(is_on))
            }
        }
    }
}
