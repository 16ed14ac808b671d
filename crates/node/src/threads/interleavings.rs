//! Runs the mailbox and the pause in every order of their threads' operations, with `loom`'s locks in place of the real ones.

#[path = "mailbox.rs"]
#[expect(clippy::duplicate_mod, reason = "this copy uses loom's locks")]
mod mailbox;
#[path = "pause.rs"]
#[expect(clippy::duplicate_mod, reason = "this copy uses loom's locks")]
mod pause;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use loom::{model, sync, thread};
use mailbox::{FULL_BYTES, Mailbox};
use pause::Pausable;

/// Gives loom's lock the methods of `parking_lot`'s. Loom has no time, so a timeout passes at once.
struct RwLock<T>(sync::RwLock<T>);

impl<T> RwLock<T> {
    fn new(value: T) -> RwLock<T> {
        RwLock(sync::RwLock::new(value))
    }

    fn read(&self) -> sync::RwLockReadGuard<'_, T> {
        self.0.read().unwrap()
    }

    fn write(&self) -> sync::RwLockWriteGuard<'_, T> {
        self.0.write().unwrap()
    }

    fn try_write_for(&self, _: Duration) -> Option<sync::RwLockWriteGuard<'_, T>> {
        self.0.try_write().ok()
    }
}

/// A mailbox whose owner is this thread, and how often that has been woken.
fn own_mailbox<T>() -> (Arc<Mailbox<T>>, Arc<AtomicUsize>, impl Fn()) {
    // Like an event counter, this remembers a wake-up that comes before the sleep.
    let bell = Arc::new((sync::Mutex::new(false), sync::Condvar::new()));
    let wakes = Arc::new(AtomicUsize::new(0));
    let (ringer, counter) = (bell.clone(), wakes.clone());
    let mailbox = Mailbox::new(move || {
        counter.fetch_add(1, Relaxed);
        *ringer.0.lock().unwrap() = true;
        ringer.1.notify_one();
    });
    let sleep = move || {
        let mut has_rung = bell.0.lock().unwrap();
        while !std::mem::take(&mut *has_rung) {
            has_rung = bell.1.wait(has_rung).unwrap();
        }
    };
    (Arc::new(mailbox), wakes, sleep)
}

/// If a wake-up were lost, the owner would sleep for ever, which `loom` reports as a deadlock.
#[test]
fn every_alerted_letter_is_taken_in_its_sender_s_order_and_a_sleep_costs_one_wake_up_at_most() {
    model(|| {
        let (mailbox, wakes, sleep) = own_mailbox();
        let senders = [&[1, 2][..], &[3]].map(|letters| {
            let mailbox = mailbox.clone();
            thread::spawn(move || {
                letters.iter().for_each(|&letter| mailbox.post(letter, 1));
                mailbox.alert();
            })
        });
        let (mut taken, mut sleeps) = (Vec::new(), 0);
        while taken.len() < 3 {
            if mailbox.may_sleep() {
                sleeps += 1;
                sleep();
            }
            assert!(mailbox.begin_step());
            taken.extend(mailbox.take());
        }
        senders.into_iter().for_each(|sender| sender.join().unwrap());
        taken.retain(|&letter| letter != 3);
        assert_eq!(taken, [1, 2]);
        assert!(wakes.load(Relaxed) <= sleeps);
    });
}

#[test]
fn a_mailbox_is_full_exactly_while_its_letters_are_there() {
    model(|| {
        let (mailbox, wakes, _) = own_mailbox();
        let sender = mailbox.clone();
        let sender = thread::spawn(move || (0..2).for_each(|_| sender.post((), FULL_BYTES / 2)));
        let taken = mailbox.take().len();
        sender.join().unwrap();
        assert_eq!((mailbox.is_full(), wakes.load(Relaxed)), (taken == 0, 0));
    });
}

#[test]
fn closing_a_mailbox_ends_its_owner_and_drops_every_letter() {
    model(|| {
        let ((mailbox, _, sleep), letter) = (own_mailbox(), Arc::new(()));
        let (sender, closer, copy) = (mailbox.clone(), mailbox.clone(), letter.clone());
        let others = [thread::spawn(move || sender.post(copy, 1)), thread::spawn(move || closer.close())];
        while mailbox.begin_step() {
            if mailbox.may_sleep() {
                sleep();
            }
        }
        others.into_iter().for_each(|other| other.join().unwrap());
        assert_eq!(Arc::strong_count(&letter), 1);
    });
}

/// Two workers send letters to whichever owns a shard, while a pause moves that shard and removes its worker.
#[test]
fn a_pause_that_moves_a_shard_and_removes_its_worker_loses_and_reorders_no_letter() {
    struct Shared {
        owner: usize,
        mailboxes: [Mailbox<(usize, u32)>; 2],
    }
    model(|| {
        let shared = Shared { owner: 1, mailboxes: [(); 2].map(|()| Mailbox::new(|| {})) };
        let all = Arc::new(Pausable::new(shared, 0));
        all.try_pause(Duration::ZERO, |paused| paused.workers.push(0)).unwrap();
        let threads = [(0, 2), (1, 1)].map(|(index, steps)| {
            let all = all.clone();
            let step = move |shared: &Shared, sent: &mut u32| {
                *sent += 1;
                shared.mailboxes[shared.owner].post((index, *sent), 1);
            };
            thread::spawn(move || (0..steps).filter_map(|_| all.step(index, step)).count())
        });
        let mut received = all.pause(|paused| {
            let received = paused.shared.mailboxes[1].take();
            assert_eq!(paused.workers.iter_mut().map(|sent| *sent).sum::<u32>(), received.len() as u32);
            paused.shared.owner = 0;
            paused.workers.truncate(1);
            received
        });
        let steps: usize = threads.into_iter().map(|thread| thread.join().unwrap()).sum();
        all.pause(|paused| {
            assert_eq!((paused.workers.len(), *paused.workers.at(0)), (1, 2));
            received.extend(paused.shared.mailboxes[0].take());
        });
        assert_eq!(received.len(), steps);
        received.retain(|&(sender, _)| sender == 0);
        assert_eq!(received, [(0, 1), (0, 2)]);
    });
}
