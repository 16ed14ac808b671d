//! A JSON object whose values are passed on as they were written, so that no number is rounded.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

#[derive(Default, Deserialize, Serialize)]
pub struct Fields(BTreeMap<String, Box<RawValue>>);

impl Fields {
    pub fn of(name: &str, value: impl Serialize) -> Fields {
        Fields::default().with(name, value)
    }

    pub fn with(mut self, name: &str, value: impl Serialize) -> Fields {
        self.0.insert(name.into(), to_raw_value(&value).expect("every key is a string"));
        self
    }

    pub fn raw(&self, name: &str) -> Option<&RawValue> {
        self.0.get(name).map(Box::as_ref)
    }

    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("every key is a string")
    }
}
