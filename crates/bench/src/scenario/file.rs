//! Reads a scenario: the file over the one that it `extends`, then `--set`, then `--scale`.
//! What this returns can be run.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use runnel_client::limits::MAX_MESSAGE_BYTES;
use toml::{Table, Value};

use super::{
    Action, Activity, Class, Fault, FaultKind, Generator, Pick, PoolTerms, Preload, Scenario, Target,
};
use crate::audit::body;

/// Stops files that extend each other.
const MAX_DEPTH: usize = 8;

impl Scenario {
    /// Each override is `key.key=value`. `scale` multiplies the numbers of channels and the rates.
    pub fn load(path: &Path, overrides: &[String], scale: f64) -> Result<Scenario> {
        let mut table = read(path, MAX_DEPTH)?;
        for line in overrides {
            merge(&mut table, parse_override(line).with_context(|| format!("in --set {line}"))?);
        }
        let mut scenario: Scenario = table.try_into().with_context(|| format!("in {}", path.display()))?;
        scenario.name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        ensure!(scale > 0.0, "--scale must be above 0");
        for class in scenario.classes.values_mut() {
            class.channels = (class.channels as f64 * scale).ceil() as u64;
            class.activities.values_mut().for_each(|activity| activity.per_s *= scale);
        }
        if let Some(cold) = &mut scenario.cold {
            cold.scale(scale);
            cold.validate().with_context(|| format!("in `cold` of {}", path.display()))?;
        }
        scenario.validate().with_context(|| format!("in {}", path.display()))?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.agents >= 2, "there must be at least 2 agents, so that channels can move");
        ensure!(self.cores.brokers > 0 && self.cores.generator > 0, "each side needs at least one core");
        let seconds = self.measure.as_secs();
        ensure!(seconds > 0 && self.measure.subsec_nanos() == 0, "`measure` must be whole seconds");
        let even = self.steps.is_empty() || seconds.is_multiple_of(self.steps.len() as u64);
        ensure!(
            even && self.steps.iter().all(|&step| step > 0.0),
            "`steps` must be above 0, and divide `measure`"
        );
        ensure!(are_shares(&[self.read_back.untouched]), "`read_back.untouched` must be from 0 to 1");
        ensure!(are_shares(&[self.read_back.replayed]), "`read_back.replayed` must be from 0 to 1");
        ensure!(self.draw.as_ref().is_none_or(|draw| !draw.kinds.is_empty()), "`draw` needs `kinds`");
        for fault in &self.faults {
            self.validate_fault(fault).with_context(|| format!("in a fault `{}`", fault.kind.name()))?;
        }
        let mut drawn = self.draw.iter().flat_map(|draw| &draw.kinds);
        ensure!(drawn.all(|kind| !kind.changes_members()), "changes of members go in `faults`");
        let drawn = self.draw.iter().flat_map(|draw| &draw.kinds);
        let mut kinds = self.faults.iter().map(|fault| &fault.kind).chain(drawn);
        ensure!(kinds.all(|&kind| kind != FaultKind::Outside), "such faults go in `outside`");
        let times = self.outside.iter().map(|fault| fault.at).chain([self.measure]);
        ensure!(times.is_sorted(), "`outside` must be in the order of its times, and within `measure`");
        ensure!(self.tls || !self.access_tokens, "`access_tokens` needs `tls`");
        let (busy, bursts) = (self.busy_agents, self.bursts);
        ensure!(
            are_shares(&[busy.share]) && (busy.share == 0.0 || (1.0..=1_000.0).contains(&busy.times)),
            "`busy_agents` needs a `share` from 0 to 1, and `times` from 1 to 1,000"
        );
        ensure!(
            are_shares(&[bursts.share])
                && (bursts.share == 0.0 || (1..=10_000).contains(&bursts.every.as_millis())),
            "`bursts` needs a `share` from 0 to 1, and `every` from 1ms to 10s"
        );
        match self.generator {
            Generator::Light => self.validate_light()?,
            Generator::Library => {
                ensure!(self.light.hot_shard == 0.0, "`light.hot_shard` needs the light generator")
            }
        }
        for (name, class) in &self.classes {
            let sizes = body::MIN_BYTES..=MAX_MESSAGE_BYTES;
            let sound = sizes.contains(&(class.size.mean as usize)) && class.size.sigma >= 0.0;
            ensure!(sound, "class {name} needs a mean size in {sizes:?}, and a sigma of at least 0");
            let is_sound = |terms: PoolTerms| terms.room > 0 && terms.turn > 0 && !terms.deadline.is_zero();
            let is_lendable = !class.attached && class.preload != Preload::Unread;
            ensure!(
                class.pool.is_none_or(|terms| is_sound(terms) && is_lendable),
                "class {name}'s pool needs terms above 0, and channels that are neither attached nor left unread"
            );
            for (activity_name, activity) in &class.activities {
                validate(class, activity).with_context(|| format!("in classes.{name}.{activity_name}"))?;
            }
        }
        Ok(())
    }

    fn validate_light(&self) -> Result<()> {
        ensure!(are_shares(&[self.light.hot_shard]), "`light.hot_shard` must be from 0 to 1");
        ensure!(self.light.tick.as_millis() <= 20, "`light.tick` may be 20ms at most");
        let drawn = self.draw.iter().flat_map(|draw| &draw.kinds);
        let mut kinds = self.faults.iter().map(|fault| &fault.kind).chain(drawn);
        ensure!(!kinds.any(|kind| kind.hits_agents()), "the light generator has no faults of agents");
        ensure!(
            self.topics
                .values()
                .all(|topic| topic.idle.is_none_or(|idle| idle > 2 * (self.warm_up + self.measure))),
            "the light generator's channels must not expire, so `idle` must be over twice as long as the run"
        );
        for (name, class) in &self.classes {
            let only_sends =
                class.activities.values().all(|activity| matches!(activity.action, Action::Send {}));
            ensure!(
                class.attached
                    && !class.suspended
                    && only_sends
                    && class.size.mean as usize >= body::MIN_STAMPED_BYTES,
                "for the light generator, class {name} must be `attached`, not `suspended`, and only `send` {} bytes or more",
                body::MIN_STAMPED_BYTES
            );
        }
        Ok(())
    }

    fn validate_fault(&self, &Fault { kind, node, count, loss, on_and_off, .. }: &Fault) -> Result<()> {
        ensure!(are_shares(&[loss]), "its `loss` must be from 0 to 1");
        let is_gray = kind == FaultKind::LosePackets || kind.slows_disk();
        ensure!(is_gray || on_and_off.is_zero(), "it can't be `on_and_off`");
        match node {
            Target::Node(node) => {
                ensure!((1..=self.all_nodes()).contains(&(node as usize)), "it names no node")
            }
            Target::Zone(zone) => ensure!((1..=self.zones).contains(&zone), "it names no zone"),
            _ => {}
        }
        let is_many = matches!(node, Target::All | Target::Zone(_));
        ensure!(!(kind.hits_disk() && is_many), "disks fail one at a time");
        ensure!(
            !kind.changes_members() || !is_many && node != Target::Leader,
            "its `node` is a number or \"any\""
        );
        let may_be_many = kind == FaultKind::Split
            || kind.changes_members() && kind != FaultKind::Destroy && node == Target::Any;
        ensure!(count == 1 || count > 1 && may_be_many, "it can't have that `count`");
        let heals = self.heal_after.is_some();
        ensure!(kind != FaultKind::Destroy || heals, "the scenario needs `heal_after`");
        Ok(())
    }
}

fn validate(class: &Class, activity: &Activity) -> Result<()> {
    ensure!(activity.per_s >= 0.0, "`per_s` must be at least 0");
    ensure!(!matches!(activity.pick, Pick::Between(a, b) if a <= 0.0 || b <= 0.0), "weights must be above 0");
    if let Pick::Streams(streams) = activity.pick {
        let (slowest, fastest) = streams.per_s;
        ensure!(
            0.0 < slowest && slowest <= fastest && fastest.is_finite() && streams.messages > 0,
            "`streams` needs `per_s = [least, most]` and `messages`, all above 0"
        );
    }
    match activity.action {
        Action::Converse(_) | Action::Wake { .. } if class.pool.is_some() => {
            bail!("this can't be done in a `pool`")
        }
        Action::Leave { .. } if class.pool.is_none() => bail!("this needs a class with a `pool`"),
        Action::Fail {} if class.pool.is_some() => {}
        Action::Converse(talk) => {
            ensure!(
                0 < talk.turns.0 && talk.turns.0 <= talk.turns.1,
                "`turns` must be [least, most], from 1"
            );
            let endings = [talk.abandoned, talk.returning, talk.deleted, talk.inspected];
            ensure!(are_shares(&endings), "the shares of the endings must add up to at most 1");
            return Ok(());
        }
        Action::Suspend { lasts, until, resumed, .. } => {
            ensure!(lasts.is_some() != until.is_some(), "a suspension needs either `for` or `until`");
            ensure!(are_shares(&[resumed]), "`resumed` must be from 0 to 1");
        }
        Action::Move { .. } | Action::TakeOver {} | Action::Fail {} if !class.attached => {
            bail!("this needs a class that is `attached`")
        }
        _ => {}
    }
    ensure!(class.channels > 0, "the class has no `channels` to pick from");
    Ok(())
}

fn are_shares(shares: &[f64]) -> bool {
    shares.iter().all(|&share| share >= 0.0) && shares.iter().sum::<f64>() <= 1.0
}

fn read(path: &Path, depth: usize) -> Result<Table> {
    let text = fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
    let mut table: Table = text.parse().with_context(|| format!("in {}", path.display()))?;
    let Some(base) = table.remove("extends") else { return Ok(table) };
    ensure!(depth > 0, "{} extends itself", path.display());
    let mut merged = read(&path.with_file_name(base.as_str().context("`extends` names a file")?), depth - 1)?;
    merge(&mut merged, table);
    Ok(merged)
}

/// Tables are merged key by key. Anything else is replaced.
fn merge(base: &mut Table, changes: Table) {
    for (key, change) in changes {
        match (base.get_mut(&key), change) {
            (Some(Value::Table(inner)), Value::Table(change)) => merge(inner, change),
            (_, change) => drop(base.insert(key, change)),
        }
    }
}

/// A line of TOML, in which a string needs no quotes.
fn parse_override(line: &str) -> Result<Table> {
    let (key, value) = line.split_once('=').context("expected KEY=VALUE")?;
    Ok(line.parse().or_else(|_| format!("{key} = {}", Value::from(value)).parse())?)
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;
    use std::time::Duration;

    use super::*;

    fn folder() -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/scenarios")
    }

    fn dense(overrides: &[&str], scale: f64) -> Result<Scenario> {
        let overrides: Vec<String> = overrides.iter().map(|line| line.to_string()).collect();
        Scenario::load(&folder().join("dense.toml"), &overrides, scale)
    }

    #[test]
    fn every_scenario_that_is_shipped_loads() {
        for file in fs::read_dir(folder()).unwrap() {
            Scenario::load(&file.unwrap().path(), &[], 1.0).unwrap();
        }
    }

    #[test]
    fn a_file_overrides_its_base_and_the_command_line_overrides_both() {
        let scenario = dense(&["measure=7s", "classes.hot.activities.messages.per_s=50"], 0.1).unwrap();
        assert_eq!((scenario.nodes, scenario.agents, scenario.measure), (3, 300, Duration::from_secs(7)));
        let hot = &scenario.classes["hot"];
        assert_eq!((hot.channels, hot.activities["messages"].per_s), (1_000, 5.0));
    }

    #[test]
    fn a_misspelt_key_is_named() {
        for key in ["agnets", "classes.hot.chanels", "classes.hot.activities.messages.per_second"] {
            let error = format!("{:#}", dense(&[&format!("{key}=1")], 1.0).unwrap_err());
            assert!(error.contains(key.rsplit('.').next().unwrap()), "{error}");
        }
    }
}
