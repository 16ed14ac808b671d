//! Tasks that can be cut from outside. One that is stuck in a write would never notice a flag.

use futures_util::future::{AbortHandle, AbortRegistration, Abortable};

tokio::task_local! {
    static OWN: AbortHandle;
}

/// A task that is yet to start, and can be cut already.
pub struct Cuttable(AbortHandle, AbortRegistration);

impl Cuttable {
    pub fn new() -> Cuttable {
        let (cutter, registration) = AbortHandle::new_pair();
        Cuttable(cutter, registration)
    }

    pub fn cutter(&self) -> AbortHandle {
        self.0.clone()
    }

    pub fn spawn(self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(OWN.scope(self.0, Abortable::new(task, self.1)));
    }
}

/// Cuts the calling task: the connection in HTTP/1, and in HTTP/2 only the request.
pub fn own_cutter() -> AbortHandle {
    OWN.with(AbortHandle::clone)
}

/// For the requests of HTTP/2.
#[derive(Clone)]
pub struct Executor;

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, request: F) {
        Cuttable::new().spawn(request);
    }
}
