use runnel_cluster::quotas::{Aggregator, REPORT_PERIOD};
use runnel_proto::NodeId;

use super::*;

const AGENTS: SubjectId = SubjectId(1);
const MALLORY: SubjectId = SubjectId(2);
const FREE: u64 = 8 << 30;

fn terms(subject: SubjectId, of_token: Quota, share: u64) -> Terms {
    Terms { subject, topic: TopicId(1), of_token, of_topic: Quota::default(), share }
}

fn rate(messages_per_second: u64) -> Quota {
    Quota { messages_per_second, ..Quota::default() }
}

fn send(tabs: &mut Tabs, terms: &Terms, bytes: u64, now: Instant) -> Result<(), Error> {
    tabs.admit(terms, Stock::Messages, Spend { messages: 1, bytes, stored_bytes: bytes }, now)
}

fn is_within_share(tabs: &mut Tabs, subject: SubjectId, bytes: u64, share: u64, now: Instant) -> bool {
    send(tabs, &terms(subject, Quota::default(), share), bytes, now).is_ok()
}

/// Makes a count if one is due, which finds so many bytes of Mallory's and none of anybody else's.
fn count(tabs: &mut Tabs, bytes: u64, now: Instant) {
    tabs.settle(now);
    let stored = &mut tabs.ledger.lock().stored;
    if stored.review(true, false, now) {
        stored.begin_count();
        stored.add_counted(MALLORY, None, Stock::Messages, bytes);
        stored.end_count(now);
    }
}

#[test]
fn a_subject_that_fills_the_disk_over_days_is_refused_before_a_busy_honest_one() {
    for (busy, filled) in [(1 << 20, 32 << 10), (0, 8 << 20), (20 << 20, 256 << 20)] {
        let (mut tabs, mut free) = (Tabs::default(), FREE);
        for now in (1..4 * 24 * 3_600).map(Instant::from_secs) {
            count(&mut tabs, FREE - free, now);
            assert!(is_within_share(&mut tabs, AGENTS, busy, 8 * free, now), "the honest subject is refused");
            if is_within_share(&mut tabs, MALLORY, filled, 8 * free, now) {
                free -= filled;
            }
        }
        assert!((FREE / 9 - filled..=FREE / 8).contains(&free), "{free} bytes are left");
    }
}

#[test]
fn a_busy_subject_is_not_charged_for_an_import_by_somebody_else() {
    let mut tabs = Tabs::default();
    for second in 0..180 {
        let (free, now) = (if second < 30 { FREE } else { FREE / 64 }, Instant::from_secs(second));
        count(&mut tabs, 0, now);
        assert!(is_within_share(&mut tabs, AGENTS, 30 << 20, 8 * free, now), "it is charged for the import");
    }
}

#[test]
fn a_subject_that_writes_and_deletes_its_share_twice_a_second_is_counted_in_time() {
    let mut tabs = Tabs::default();
    for now in (1..50).map(|tick| Instant::from_millis(100 * tick)) {
        count(&mut tabs, 0, now);
        assert!(is_within_share(&mut tabs, AGENTS, 200, 1_000, now), "it is refused at {now:?}");
    }
}

#[test]
fn a_node_s_workers_together_admit_exactly_the_limit() {
    let stored = Quota { stored_bytes: 100_000, ..Quota::default() };
    let bytes = Quota { bytes_per_second: 100_000, ..Quota::default() };
    for (quota, share) in
        [(rate(1_000), u64::MAX), (bytes, u64::MAX), (stored, u64::MAX), (Quota::default(), 100_000)]
    {
        let (first, terms) = (Tabs::default(), terms(MALLORY, quota, share));
        let mut workers = Vec::from_iter((0..5).map(|_| first.for_worker()));
        let admitted = (0..5_000).filter(|at| send(&mut workers[at % 5], &terms, 100, Instant::ZERO).is_ok());
        assert_eq!(admitted.count(), 1_000);
    }
}

#[test]
fn a_refusal_says_exactly_when_the_call_will_be_admitted() {
    let terms = terms(MALLORY, Quota { bytes_per_second: 1_000, ..Quota::default() }, u64::MAX);
    let (mut tabs, at) = (Tabs::default(), Instant::from_millis);
    assert_eq!(send(&mut tabs, &terms, 60_001, at(0)).unwrap_err().code(), Code::MessageTooLarge);
    send(&mut tabs, &terms, 5_000, at(0)).unwrap();
    let refusal = send(&mut tabs, &terms, 100, at(0)).unwrap_err();
    assert_eq!((refusal.code(), refusal.retry_after), (Code::QuotaExceeded, Some(4_100)));
    assert_eq!([4_099, 4_100].map(|millis| send(&mut tabs, &terms, 100, at(millis)).is_ok()), [false, true]);
}

#[test]
fn a_token_s_quota_is_for_all_topics_and_replaces_the_topic_s() {
    for (of_token, expected) in [(Quota::default(), 20), (rate(50), 50), (rate(5), 5)] {
        let mut tabs = Tabs::default();
        let in_topic = |at: u32| Terms {
            topic: TopicId(1 + at % 2),
            of_topic: rate(10),
            ..terms(MALLORY, of_token, u64::MAX)
        };
        assert_eq!(
            (0..99).filter(|&at| send(&mut tabs, &in_topic(at), 1, Instant::ZERO).is_ok()).count(),
            expected
        );
    }
}

/// For 100 s, a subject with a quota of 100 a second tries a send at each node once in so many milliseconds.
fn admitted_by(nodes: usize, gap_millis: usize) -> usize {
    let (mut seat, terms) = (Aggregator::default(), terms(MALLORY, rate(100), u64::MAX));
    let (mut all, mut admitted) = (Vec::from_iter((0..nodes).map(|_| Tabs::default())), 0);
    for millis in 0..100_000 {
        let now = Instant::from_millis(millis as u64);
        seat.sweep(now);
        for (node, tabs) in all.iter_mut().enumerate() {
            admitted += usize::from(millis % gap_millis == 0 && send(tabs, &terms, 1, now).is_ok());
            if millis % REPORT_PERIOD.as_millis() as usize == node {
                tabs.settle(now);
                let mut ledger = tabs.ledger.lock();
                ledger.tick(&Cluster::default(), false, now);
                let totals = seat.handle_report(NodeId(node as u32), &ledger.report(100), nodes, now);
                ledger.handle_totals(&totals, now);
            }
        }
    }
    admitted
}

#[test]
fn a_rate_holds_for_the_cluster_and_a_subject_within_it_is_never_refused() {
    for nodes in [1, 3, 40] {
        let greedy = admitted_by(nodes, 5);
        assert!((9_900..=10_000 + 150 * nodes).contains(&greedy), "{nodes} nodes admitted {greedy}");
        let gap = 10 * nodes + 1;
        assert_eq!(admitted_by(nodes, gap), nodes * 100_000usize.div_ceil(gap));
    }
}

#[test]
fn requests_that_store_nothing_have_a_rate_of_their_own() {
    let mut tabs = Tabs::default();
    let payer = runnel_proto::wire::Payer { subject: MALLORY.0, quota: Some(rate(2)), ..Default::default() };
    assert_eq!((0..99).filter(|_| tabs.ledger.admit_request(&payer, b"any").is_ok()).count(), 20);
    send(&mut tabs, &terms(MALLORY, rate(2), u64::MAX), 1, Instant::ZERO).unwrap();
}

/// Two nodes and the seat to which they report.
#[derive(Default)]
struct Pair {
    nodes: [Tabs; 2],
    seat: Aggregator,
    cluster: Cluster,
    now: Instant,
}

impl Pair {
    fn run(&mut self, reports: usize) {
        for _ in 0..reports {
            self.now += REPORT_PERIOD;
            for (node, tabs) in (1..).zip(&mut self.nodes) {
                tabs.settle(self.now);
                let mut ledger = tabs.ledger.lock();
                ledger.tick(&self.cluster, false, self.now);
                let totals = self.seat.handle_report(NodeId(node), &ledger.report(100), 2, self.now);
                ledger.handle_totals(&totals, self.now);
            }
        }
    }

    fn set_topic_s_connections(&mut self, quota_connections: u64) {
        let topic =
            runnel_proto::wire::Topic { id: 1, name: "chat".into(), quota_connections, ..Default::default() };
        (self.cluster.version, self.cluster.topics) = (self.cluster.version + 1, vec![topic]);
        self.run(1);
    }

    fn read(&self, node: usize, connections: u64) -> Option<LiveRead> {
        let quota = Some(Quota { connections, ..Quota::default() });
        let payer = runnel_proto::wire::Payer { subject: AGENTS.0, quota, ..Default::default() };
        self.nodes[node].ledger.admit_live_read(&payer, b"chat").unwrap()
    }
}

#[test]
fn a_raised_rate_pays_off_the_old_debt_at_every_node() {
    let mut pair = Pair::default();
    let [low, high] = [1_000, 10_000]
        .map(|bytes_per_second| terms(AGENTS, Quota { bytes_per_second, ..Quota::default() }, u64::MAX));
    send(&mut pair.nodes[0], &low, 51_000, pair.now).unwrap();
    pair.run(5);
    // 50,000 bytes are still owed, which now take 5 s.
    let wait = send(&mut pair.nodes[1], &high, 10_000, pair.now).unwrap_err().retry_after.unwrap();
    assert!((4_900..=5_100).contains(&wait), "{wait}");
    // The seat hears of the new quota one report later.
    pair.run(27);
    for node in &mut pair.nodes {
        send(node, &high, 10_000, pair.now).unwrap();
    }
}

#[test]
fn two_tokens_give_a_subject_no_more_than_the_higher_rate() {
    let (mut tabs, mut admitted) = (Tabs::default(), 0);
    for millis in 0..10_000 {
        for quota in [20, 100] {
            let terms = terms(MALLORY, rate(quota), u64::MAX);
            admitted += usize::from(send(&mut tabs, &terms, 1, Instant::from_millis(millis)).is_ok());
        }
    }
    assert!(admitted <= 1_100, "{admitted}");
}

#[test]
fn a_topic_s_raised_quota_ends_no_live_read_within_it() {
    let mut pair = Pair::default();
    pair.set_topic_s_connections(2);
    let older = [(); 2].map(|()| pair.read(0, 0));
    pair.set_topic_s_connections(10);
    let newer = [(); 4].map(|()| pair.read(1, 0));
    pair.run(50);
    older.iter().chain(&newer).for_each(|read| read.as_ref().unwrap().confirm().unwrap());
}

#[test]
fn a_token_with_a_higher_quota_ends_no_live_read_of_an_earlier_token() {
    let mut pair = Pair::default();
    let older = [(); 2].map(|()| pair.read(0, 2));
    pair.run(15);
    let newer = [(); 4].map(|()| pair.read(1, 10));
    pair.run(50);
    older.iter().chain(&newer).for_each(|read| read.as_ref().unwrap().confirm().unwrap());
}
