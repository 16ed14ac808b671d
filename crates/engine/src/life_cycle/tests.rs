//! Walks every path of the life cycle, with every answer at every step, and holds each against the module's rules.

use runnel_cluster::control::found;
use runnel_model::summary::LogEnd;
use runnel_proto::wire::Member;

use super::*;

const NODE: NodeId = NodeId(1);
/// Enough for two rounds of waiting for copies.
const LONGEST_PATH: usize = 9;

fn cluster(nodes: u32) -> Cluster {
    let member = |number| Member { address: format!("node:{number}"), ..Member::default() };
    found(7, (1..=nodes).map(member).collect(), 1)
}

fn descriptions() -> Vec<Cluster> {
    let (mut moving, mut removed) = (cluster(3), cluster(3));
    (moving.shards[1].nodes, moving.shards[1].joining, moving.shards[1].leaving) =
        (vec![1, 2], vec![2], vec![3]);
    removed.members.remove(0);
    vec![cluster(1), cluster(2), cluster(3), Cluster { epoch: 9, ..cluster(3) }, moving, removed]
}

fn endings() -> [Ending; 5] {
    let why = String::new;
    [
        Ending::Damaged(why()),
        Ending::Distrusted(why()),
        Ending::Removed(NODE),
        Ending::Superseded,
        Ending::Other,
    ]
}

fn runs(ending: &Ending) -> Vec<Option<Run>> {
    let successor = ClusterIdentity { id: 8, replaced_ids: vec![7], ..ClusterIdentity::default() };
    let causes = match ending {
        Ending::Superseded => vec![Some(Superseded::Contradicted), Some(Superseded::ReplacedBy(successor))],
        _ => vec![None],
    };
    let mut runs = vec![None];
    for (latest, superseded) in
        descriptions().into_iter().flat_map(|it| causes.iter().map(move |why| (it.clone(), why)))
    {
        for bits in 0..16 {
            let mut run = Run::new(NODE, latest.clone());
            (run.has_opened, run.has_served, run.has_replicas) = (bits & 1 > 0, bits & 3 == 3, bits & 4 > 0);
            run.is_data_spare = bits & 8 > 0 && run.has_served && matches!(ending, Ending::Removed(_));
            run.superseded.clone_from(superseded);
            runs.push(Some(run));
        }
    }
    runs
}

/// What has happened on one path since the broker ended.
#[derive(Clone)]
struct Path<'a> {
    ending: &'a Ending,
    run: Option<&'a Run>,
    length: usize,
    /// What the last count of copies has found: how many were wanted, and whether each shard had so many.
    counted: Option<(usize, bool)>,
    is_replaced: Option<bool>,
}

fn walk(life: LifeCycle, step: Step, mut path: Path, reached: &mut BTreeSet<String>) {
    reached.insert(format!("{step:?}").split(|it: char| !it.is_alphabetic()).next().unwrap().into());
    path.length += 1;
    if path.length > LONGEST_PATH {
        return;
    }
    let mut answer = |path: &Path, give: &dyn Fn(&mut LifeCycle) -> Step| {
        let mut life = life.clone();
        let step = give(&mut life);
        walk(life, step, path.clone(), reached);
    };
    let is_faulty = matches!(path.ending, Ending::Damaged(_) | Ending::Distrusted(_));
    if matches!(step, Step::RescueLog | Step::SetAside { .. }) && is_faulty {
        let known = life.known().expect("no disk is given up without a description");
        assert!(can_rebuild(known, NODE) || path.counted == Some((2, true)), "rule 1");
        assert_ne!(path.counted, Some((1, false)), "rule 2");
        assert_eq!(path.is_replaced, Some(false), "rule 5");
    }
    match step {
        Step::Serve | Step::Exit(_) => {}
        Step::ServeWithDamage => assert_eq!(path.counted, Some((1, false))),
        Step::CountCopies(CopyQuestion { wanted, .. }) => {
            for lacking in [BTreeSet::new(), BTreeSet::from([1])] {
                let counted = Some((wanted, lacking.is_empty()));
                answer(&Path { counted, ..path.clone() }, &|life| life.copies_counted(&lacking));
            }
        }
        Step::FindCluster | Step::FindUpdate(_) => {
            for found in descriptions().into_iter().map(Some).chain([None]) {
                answer(&path, &|life| life.cluster_found(found.clone()));
            }
        }
        Step::CheckAddress { .. } => {
            for is in [false, true] {
                answer(&Path { is_replaced: Some(is), ..path.clone() }, &|life| life.address_checked(is));
            }
        }
        Step::RescueLog => {
            assert!(matches!(path.ending, Ending::Damaged(_)), "an old disk keeps its votes");
            assert!(path.run.is_none_or(|run| !run.began_alone), "a lone disk keeps its votes");
            for rescued in [Ok(()), Err(String::new())] {
                answer(&path, &|life| life.log_rescued(rescued.clone()));
            }
        }
        Step::SetAside { is_irreplaceable } => {
            let has_served = path.run.is_some_and(|run| run.has_served);
            assert!(is_faulty || matches!(path.ending, Ending::Removed(_)) && !has_served, "rule 5");
            let is_unique = path.run.is_some_and(|run| {
                run.began_alone
                    || has_served && matches!(path.ending, Ending::Distrusted(_))
                    || life.known().is_some_and(|known| known.epoch != run.latest.epoch)
            });
            assert!(is_irreplaceable || !is_unique, "rule 3");
            answer(&path, &LifeCycle::done);
        }
        Step::DeleteData => {
            assert!(path.run.is_some_and(|run| run.is_data_spare), "rule 4");
            answer(&path, &LifeCycle::done);
        }
        Step::Erase => {
            assert!(path.run.is_some_and(|run| !run.has_replicas), "rule 5");
            answer(&path, &LifeCycle::done);
        }
    }
}

#[test]
fn every_path_keeps_the_rules() {
    let mut reached = BTreeSet::new();
    for ending in &endings() {
        for (run, is_new) in runs(ending).iter().flat_map(|run| [(run, false), (run, true)]) {
            let mut life = LifeCycle::new("node:1".into(), true);
            if is_new {
                life.joined(false);
            }
            let step = life.ended(ending.clone(), run.clone());
            let path = Path { ending, run: run.as_ref(), length: 0, counted: None, is_replaced: None };
            walk(life, step, path, &mut reached);
        }
    }
    assert_eq!(reached.len(), 11, "a kind of step is never taken: {reached:?}");
}

#[test]
fn a_damaged_disk_that_has_opened_is_kept_while_nobody_else_has_one_of_its_shards() {
    let (mut life, mut run) = (LifeCycle::new("node:1".into(), true), Run::new(NODE, cluster(3)));
    run.has_opened = true;
    for _ in 0..2 {
        let step = life.ended(Ending::Damaged(String::new()), Some(run.clone()));
        assert!(matches!(step, Step::CountCopies(CopyQuestion { wanted: 1, .. })));
        assert_eq!(life.copies_counted(&BTreeSet::from([1])), Step::ServeWithDamage);
    }
    assert_eq!(life.damage_found(), 2);
}

#[test]
fn a_copy_counts_only_if_it_has_all_that_this_node_had_applied_even_as_a_joining_one() {
    let mut cluster = found(7, vec![Member::default(); 2], 2);
    cluster.shards[2].joining = vec![NODE.0];
    let copies = |indexes: [u64; 3]| {
        Vec::from_iter(
            (0..).zip(indexes).map(|(shard, index)| CopyEnd { shard, end: LogEnd { term: 1, index } }),
        )
    };
    let mut count = CopyCount::new(&CopyQuestion { cluster, node: NODE, wanted: 1, applied: copies([9; 3]) });
    assert!(!count.add(8, NodeId(2), &copies([9; 3])), "another cluster's copies count");
    assert!(!count.add(7, NodeId(2), &copies([9, 8, 8])));
    assert_eq!(count.lacking(), BTreeSet::from([1, 2]));
}
