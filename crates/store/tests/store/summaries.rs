//! A checkpoint writes only those parts of a summary that have changed, and a start puts it together again.

use prost::Message;
use runnel_model::channel::Eras;
use runnel_model::ids::SessionId;
use runnel_model::summary::Verdict;
use runnel_proto::wire::{Cluster, Group, Topic};
use runnel_store::memory::Drive;

use crate::rig::{Rig, TINY, random, tidy};

fn large_topic(id: u32) -> Eras {
    let groups = (1..=32).map(|group| Group { id: 100 * id + group, name: format!("{group:060}") });
    Eras::new(Topic { id, groups: groups.collect(), ..Topic::default() }, 0)
}

#[test]
fn a_checkpoint_writes_only_what_has_changed_in_a_summary() {
    let mut rig = Rig::on(&Drive::new(0));
    let summary = &mut rig.shard.summary;
    summary.topics.extend((2..200).map(large_topic));
    summary.cluster = Some(Cluster { topics: vec![large_topic(2).topic().clone()], ..Cluster::default() });
    summary.verdicts = vec![Verdict { channel: vec![b'x'; 200], ..Verdict::default() }; 10];
    assert!(summary.encoded_len() > 400_000);
    rig.checkpoint().unwrap();

    let before = rig.counter("index_bytes");
    rig.wait(1_000);
    rig.shard.summary.topics[5].stats.add_hold(SessionId(1));
    rig.shard.summary.topics.remove(9);
    rig.checkpoint().unwrap();
    let written = rig.counter("index_bytes") - before;
    assert!(written < 500, "{written} bytes were written");
}

#[test]
fn a_summary_is_recovered_whichever_of_its_parts_have_changed() {
    for seed in 0..10 {
        let (drive, mut random) = (Drive::new(seed), random(seed));
        let mut rig = Rig::on(&drive);
        for round in 2..80 {
            let summary = &mut rig.shard.summary;
            let at = random() as usize % summary.topics.len();
            let eras = &mut summary.topics[at];
            match random() % 10 {
                0 | 1 => summary.topics.push(large_topic(round)),
                2 if at > 0 => drop(summary.topics.remove(at)),
                3 => eras.change(&Topic { idle: round.into(), ..eras.topic().clone() }, summary.time),
                4 => eras.periods_changed_in = round,
                5 => eras.forget_before(eras.number()),
                6 => eras.stats.add_hold(SessionId(round.into())),
                7 => eras.stats.forget_holds(),
                8 => summary.verdicts.resize(random() as usize % 3, Verdict::default()),
                _ => {
                    summary.cluster =
                        (round % 3 > 0).then(|| Cluster { version: random() % 2, ..Cluster::default() })
                }
            }
            rig.checkpoint().unwrap();
            tidy(&rig.store).unwrap();
            if random().is_multiple_of(3) {
                // This compares the recovered summary with the last one.
                rig = rig.resume(drive.open(TINY).unwrap());
            }
        }
    }
}
