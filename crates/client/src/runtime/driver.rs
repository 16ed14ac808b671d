//! The client's own task: it runs the machine's timers, and starts and stops connections.
//!
//! However it ends, even by the runtime shutting down, the machine is closed and the connections go with
//! it, so that no caller is left waiting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};

use runnel_tls::Tls;
use tokio::task::AbortHandle;

use super::clock::now;
use super::provider::Provider;
use super::shared::{Order, Shared};
use super::socket;
use crate::protocol::ConnectionId;

struct Driver {
    shared: Arc<Shared>,
    tls: Option<Tls>,
    provider: Option<Provider>,
    sockets: BTreeMap<ConnectionId, AbortHandle>,
}

pub(super) fn spawn(shared: Arc<Shared>, tls: Option<Tls>, provider: Option<Provider>) {
    let mut driver = Driver { shared, tls, provider, sockets: BTreeMap::new() };
    tokio::spawn(std::future::poll_fn(move |context| driver.poll(context)));
}

impl Driver {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        // What these timers order is picked up by the next poll, which the turn itself brings about.
        let (orders, is_closed, is_due) = self.shared.turn(|state| {
            state.driver.clone_from(context.waker());
            state.machine.handle_timeout(now());
            state.waiters.shrink();
            (std::mem::take(&mut state.orders), state.is_closed, state.set_alarm())
        });
        if is_closed {
            return Poll::Ready(());
        }
        orders.into_iter().for_each(|order| self.carry_out(order));
        if is_due {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn carry_out(&mut self, order: Order) {
        match order {
            Order::Connect(id, address) => {
                let task = tokio::spawn(socket::run(self.shared.clone(), id, address, self.tls.clone()));
                self.sockets.insert(id, task.abort_handle());
            }
            Order::AskProvider => {
                let (shared, provider) = (self.shared.clone(), self.provider.clone());
                tokio::spawn(async move {
                    let token = provider.expect("only a machine with a provider asks").ask().await;
                    shared.turn(|state| state.machine.handle_token(now(), token));
                });
            }
            Order::Disconnect(id) => {
                if let Some(task) = self.sockets.remove(&id) {
                    task.abort();
                }
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shared.turn(|state| state.machine.abort());
        self.sockets.values().for_each(AbortHandle::abort);
        self.shared.ended.set(()).expect("a client has one driver");
    }
}
