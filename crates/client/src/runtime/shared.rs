//! The state behind the client's one lock.
//!
//! The only way in is [`Shared::turn`], which acts on all of the machine's outputs before it unlocks and
//! wakes tasks afterwards. So no output waits for a later turn, and nobody wakes to find the lock held.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Waker};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::SetOnce;
use tokio::time::Sleep;

use super::clock::now;
use super::waiters::Waiters;
use crate::protocol::{CallId, ConnectionId, Ending, Machine, Output};

type Woken = SmallVec<[Waker; 8]>;

/// Something for the driver's task to do.
#[derive(Debug)]
pub(super) enum Order {
    Connect(ConnectionId, String),
    Disconnect(ConnectionId),
    AskProvider,
}

pub(super) struct State {
    pub machine: Machine,
    pub waiters: Waiters,
    pub turns: Option<Box<super::turns::Host>>,
    /// The tasks of the connections that are established.
    pub sockets: BTreeMap<ConnectionId, Waker>,
    pub orders: Vec<Order>,
    pub driver: Waker,
    pub is_closed: bool,
    /// Wakes the driver. It is here so that setting an earlier timer does not take a wake-up of its own.
    alarm: Pin<Box<Sleep>>,
    fork_guard: forkguard::Guard,
}

pub(super) struct Shared {
    state: Mutex<State>,
    /// Set by the driver as it ends.
    pub ended: SetOnce<()>,
}

impl Shared {
    pub fn new(machine: Machine) -> Shared {
        let state = State {
            machine,
            waiters: Waiters::default(),
            turns: None,
            sockets: BTreeMap::new(),
            orders: Vec::new(),
            driver: Waker::noop().clone(),
            is_closed: false,
            alarm: Box::pin(tokio::time::sleep_until(now().into())),
            fork_guard: forkguard::new(),
        };
        Shared { state: Mutex::new(state), ended: SetOnce::new() }
    }

    /// Runs `act` under the lock, and then whatever follows from it. `act` must not drop a handle.
    pub fn turn<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        let mut woken = Woken::new();
        let mut state = self.state.lock();
        if state.fork_guard.detected_fork() {
            state.machine.abort_after_fork();
        }
        let result = act(&mut state);
        state.settle(&mut woken);
        drop(state);
        if !woken.is_empty() {
            woken.drain(..).for_each(Waker::wake);
        }
        result
    }
}

impl State {
    /// Disposes of an ending that nobody wants. If it is a hold, nobody would ever detach it.
    pub fn discard(&mut self, call: CallId, ending: Ending) {
        self.machine.handle_discarded(call);
        if let Ending::Attached(Ok((hold, _))) = ending {
            self.machine.release(now(), hold);
        }
    }

    /// Sets the alarm for the machine's next timer, and returns whether that is due already.
    pub fn set_alarm(&mut self) -> bool {
        let Some(due) = self.next_timer() else { return false };
        self.alarm.as_mut().reset(due.into());
        self.alarm.as_mut().poll(&mut Context::from_waker(&self.driver)).is_ready()
    }

    fn next_timer(&self) -> Option<std::time::Instant> {
        let due = self.machine.poll_timeout();
        self.turns.as_ref().map_or(due, |turns| due.into_iter().chain(turns.poll_timeout()).min())
    }

    fn settle(&mut self, woken: &mut Woken) {
        let mut wake_driver = false;
        loop {
            while let Some(output) = self.machine.poll_output() {
                let own = match &mut self.turns {
                    Some(turns) => turns.claim(&mut self.machine, output),
                    None => Some(output),
                };
                wake_driver |= own.is_some_and(|output| self.act_on(output, woken));
            }
            if !self.turns.as_mut().is_some_and(|turns| turns.run(&mut self.machine)) {
                break;
            }
        }
        self.waiters.just_served = None;
        // An alarm that has become too early is left to ring: that is cheaper than moving it each time.
        if self.next_timer().is_some_and(|due| due < self.alarm.deadline().into_std()) {
            wake_driver |= self.set_alarm();
        }
        if wake_driver {
            woken.push(self.driver.clone());
        }
        self.waiters.wake_inbox(self.is_closed, woken);
    }

    /// Returns whether the driver has to hear of it.
    fn act_on(&mut self, output: Output, woken: &mut Woken) -> bool {
        match output {
            Output::Transmit(connection) => {
                woken.extend(self.sockets.get(&connection).cloned());
                false
            }
            Output::Readable(hold) => {
                self.waiters.readable(hold, woken);
                false
            }
            Output::Lent(member) => {
                self.waiters.lent(member, woken);
                false
            }
            Output::Tailed(tail) => {
                woken.extend(self.waiters.tails.remove(&tail));
                false
            }
            Output::Ended(call, ending) => {
                if let Some(unwanted) = self.waiters.end(call, ending, woken) {
                    self.discard(call, unwanted);
                }
                false
            }
            Output::Connect { connection, address } => {
                self.orders.push(Order::Connect(connection, address));
                true
            }
            Output::Disconnect(connection) => {
                self.orders.push(Order::Disconnect(connection));
                true
            }
            Output::TokenWanted => {
                self.orders.push(Order::AskProvider);
                true
            }
            Output::Closed => {
                (self.is_closed, self.turns) = (true, None);
                true
            }
        }
    }
}
