//! Decides which worker gets each shard and each connection.

/// Nothing is moved off a worker that is within this share of the mean. Workers with time to spare make smaller batches,
/// so one that is falling behind is hardly busier than they are (journal 1820).
const TOLERANCE: f64 = 0.02;
/// Two workers may differ more, which lets them keep their roles.
const TOLERANCE_OF_TWO: f64 = 0.1;

/// The most of a core that either role of two workers may need, if they are to keep their roles whatever their loads.
const FOR_A_ROLE: f64 = 0.75;

/// A shard or a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Item {
    pub worker: usize,
    /// An estimate, in any unit.
    pub cost: f64,
    pub is_client: bool,
}

impl Item {
    /// Of two workers, the first should have the shards and the links, and the second the clients. Entries and confirmations
    /// then cross no threads, and share their packets. With more workers such roles gained nothing (journal 1642).
    fn best_of_two(&self) -> usize {
        usize::from(self.is_client)
    }
}

/// Scales the costs of each worker's items so that they add up to how `busy` it has been. A wrong estimate then only
/// makes balancing take another round.
pub fn calibrate(items: &mut [Item], busy: &[f64]) {
    let estimates = loads(items, busy.len());
    for item in items.iter_mut().filter(|item| item.cost > 0.0) {
        item.cost *= busy[item.worker] / estimates[item.worker];
    }
}

/// Deals the items out to a new number of workers, the largest first. Each of three or more thus gets both shards and sockets.
/// Idle items stay where they are if they can.
pub fn deal(items: &mut [Item], workers: usize) {
    if workers == 2 {
        items.iter_mut().for_each(|item| item.worker = item.best_of_two());
        return even_out(items, workers);
    }
    let mut loads = vec![0.0; workers];
    for (number, item) in largest_first(items).enumerate() {
        if item.cost > 0.0 {
            item.worker = lightest(&loads);
            loads[item.worker] += item.cost;
        } else if item.worker >= workers {
            item.worker = number % workers;
        }
    }
}

/// Gives two workers their roles back if each can carry its own, and says whether it has. Together they run for `cores`.
///
/// This is for workers whose writes to clients come in bursts, behind which a shard's commits would wait (journal 5101).
pub fn restore_roles(items: &mut [Item], cores: f64) -> bool {
    let cost =
        |role| items.iter().filter(|item| item.best_of_two() == role).map(|item| item.cost).sum::<f64>();
    let do_fit = cores * cost(0).max(cost(1)) <= FOR_A_ROLE * (cost(0) + cost(1));
    items.iter_mut().filter(|_| do_fit).for_each(|item| item.worker = item.best_of_two());
    do_fit
}

/// Moves a few items off the workers that have too much.
pub fn even_out(items: &mut [Item], workers: usize) {
    let mut loads = loads(items, workers);
    let tolerance = if workers == 2 { TOLERANCE_OF_TWO } else { TOLERANCE };
    let mean = loads.iter().sum::<f64>() / workers as f64;
    if loads.iter().all(|&load| load <= mean * (1.0 + tolerance)) {
        return;
    }
    let mut movable = Vec::from_iter(largest_first(items).take_while(|item| item.cost > 0.0));
    // A client costs next to nothing to move, whereas a shard leaves its cached memory behind.
    movable
        .sort_by_key(|item| if workers == 2 { item.worker == item.best_of_two() } else { !item.is_client });
    for item in movable {
        let (from, to) = (item.worker, lightest(&loads));
        if loads[from] > mean * (1.0 + tolerance / 2.0) && loads[to] + 1.5 * item.cost < loads[from] {
            loads[from] -= item.cost;
            loads[to] += item.cost;
            item.worker = to;
        }
    }
}

fn loads(items: &[Item], workers: usize) -> Vec<f64> {
    let mut loads = vec![0.0; workers];
    items.iter().for_each(|item| loads[item.worker] += item.cost);
    loads
}

fn largest_first(items: &mut [Item]) -> impl Iterator<Item = &mut Item> {
    let mut items = Vec::from_iter(items);
    items.sort_by(|a, b| b.cost.total_cmp(&a.cost));
    items.into_iter()
}

fn lightest(loads: &[f64]) -> usize {
    (0..loads.len()).min_by(|&a, &b| loads[a].total_cmp(&loads[b])).expect("there is a worker")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn items(worker: usize, costs: impl IntoIterator<Item = f64>) -> Vec<Item> {
        costs.into_iter().map(|cost| Item { worker, cost, is_client: false }).collect()
    }

    #[test]
    fn a_hot_shard_gets_a_worker_to_itself_and_stays_there() {
        let mut all = items(0, [1.0; 30]);
        deal(&mut all, 3);
        assert_eq!(loads(&all, 3), [10.0; 3]);
        all[0].cost = 40.0;
        even_out(&mut all, 3);
        assert_eq!(loads(&all, 3), [40.0, 15.0, 14.0]);
        let before = all.clone();
        even_out(&mut all, 3);
        assert_eq!(all, before);
    }

    #[test]
    fn a_removed_worker_keeps_nothing_and_other_idle_items_stay() {
        let mut all = [items(1, [0.0; 4]), items(3, [0.0, 0.0, 5.0, 5.0])].concat();
        deal(&mut all, 3);
        assert_eq!(Vec::from_iter(all.iter().map(|item| item.worker)), [1, 1, 1, 1, 0, 1, 0, 1]);
    }

    #[test]
    fn two_workers_keep_shards_and_clients_apart_as_far_as_their_loads_allow() {
        let clients = items(0, [1.5; 12]).into_iter().map(|item| Item { is_client: true, ..item });
        let mut all = Vec::from_iter(items(0, [3.0; 4]).into_iter().chain(clients));
        let strays = |all: &[Item]| all.iter().filter(|item| item.worker != item.best_of_two()).count();
        deal(&mut all, 2);
        assert_eq!((loads(&all, 2), strays(&all)), (vec![15.0; 2], 2));
        all[..4].iter_mut().for_each(|shard| shard.cost = 4.5);
        even_out(&mut all, 2);
        assert_eq!((loads(&all, 2), strays(&all)), (vec![18.0; 2], 0));
    }

    #[test]
    fn roles_are_restored_only_if_neither_would_nearly_fill_a_core() {
        let mut all = items(1, [6.0, 1.0, 3.0]);
        all[2].is_client = true;
        assert_eq!((restore_roles(&mut all, 1.2), loads(&all, 2)), (false, vec![0.0, 10.0]));
        assert_eq!((restore_roles(&mut all, 1.0), loads(&all, 2)), (true, vec![7.0, 3.0]));
    }

    #[test]
    fn measured_time_overrules_the_estimates() {
        let mut all = [items(0, [1.0; 8]), items(1, [1.0; 8])].concat();
        calibrate(&mut all, &[1.0, 0.5]);
        even_out(&mut all, 2);
        assert_eq!(loads(&all, 2), [0.75; 2]);
    }

    #[test]
    fn a_worker_that_never_rests_gives_up_clients_although_the_others_are_nearly_as_busy() {
        let mut all = Vec::from_iter((0..3).flat_map(|worker| items(worker, [2.0, 1.0].repeat(30))));
        all.iter_mut().for_each(|item| item.is_client = item.cost == 1.0);
        calibrate(&mut all, &[0.93, 0.82, 0.82]);
        even_out(&mut all, 3);
        let left =
            |is_client| all.iter().filter(|item| item.worker == 0 && item.is_client == is_client).count();
        assert_eq!((left(false), left(true)), (30, 23));
    }

    #[test]
    fn a_small_difference_moves_nothing() {
        let mut all = [items(0, [1.0; 105]), items(1, [1.0; 95])].concat();
        even_out(&mut all, 2);
        assert_eq!(loads(&all, 2), [105.0, 95.0]);
    }
}
