//! The module `runnel._core`. `clients/python/build_core.py` builds it.
//!
//! An exchange keeps the interpreter's lock and starts no thread, so a `fork` never copies a core in mid-change.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

#[pyclass(module = "runnel._core")]
struct Core(runnel_client_bridge::Core);

#[pymethods]
impl Core {
    #[new]
    fn new() -> Core {
        Core(runnel_client_bridge::Core::default())
    }

    fn exchange<'py>(
        &mut self,
        python: Python<'py>,
        now: f64,
        commands: &[u8],
    ) -> PyResult<Bound<'py, PyBytes>> {
        match self.0.exchange(now, commands) {
            Ok(events) => Ok(PyBytes::new(python, events)),
            Err(error) => Err(PyValueError::new_err(error.to_string())),
        }
    }
}

#[pymodule]
fn _core(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Core>()
}
