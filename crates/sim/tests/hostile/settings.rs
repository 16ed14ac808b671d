//! An admin who changes a topic without end.

use runnel_proto::Code;
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{Admin, TopicChange, admin, answer};

use crate::node::Node;
use crate::requests::BYSTANDER;

const DAY: u64 = 86_400_000;

fn set(node: &mut Node, change: TopicChange) -> Result<(), Code> {
    let kind = Some(admin::Kind::SetTopic(TopicChange { name: "default".into(), ..change }));
    match node.call(BYSTANDER, "", "", Kind::Admin(Admin { kind })) {
        answer::Kind::Refused(error) => Err(error.code()),
        _ => Ok(()),
    }
}

fn idle(days: u64) -> TopicChange {
    TopicChange { idle: Some(days * DAY), ..TopicChange::default() }
}

/// Makes the change of each number until one is refused, which must be the 500th or so.
fn crowd(change: impl Fn(u64) -> TopicChange) -> (Node, u64) {
    let mut node = Node::new();
    node.connect(BYSTANDER, 1);
    let refused = (1..600).find_map(|number| Some((number, set(&mut node, change(number)).err()?)));
    let Some((number @ 495.., Code::LimitReached)) = refused else { panic!("eras pile up: {refused:?}") };
    (node, number)
}

#[test]
fn an_idle_gets_longer_only_so_often_until_it_has_been_short_again() {
    let (mut node, refused) = crowd(idle);
    let history = |days| TopicChange { history: Some(days * DAY), ..TopicChange::default() };
    for change in [idle(refused - 1), history(1), idle(1), history(2), idle(refused)] {
        assert_eq!(set(&mut node, change), Ok(()));
    }
}

#[test]
fn groups_are_replaced_only_so_often_until_the_topic_has_had_none_of_the_newer_ones() {
    let name = |number| if number == 0 { "default".to_owned() } else { format!("g{number}") };
    let (mut node, refused) = crowd(|number| TopicChange {
        add_groups: vec![name(number)],
        remove_groups: vec![name(number - 1)],
        ..TopicChange::default()
    });
    for change in [
        TopicChange { remove_groups: vec![name(refused - 1)], ..TopicChange::default() },
        TopicChange { history: Some(DAY), ..TopicChange::default() },
        TopicChange { add_groups: vec![name(refused)], ..TopicChange::default() },
    ] {
        assert_eq!(set(&mut node, change), Ok(()));
    }
}
