//! The keys of the fleet file that become flags of a node.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Each is named after its flag, and is checked by the parser that the node itself uses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Settings(pub(crate) BTreeMap<String, Value>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected text in quotes, a whole number, or a list of texts")]
pub(crate) enum Value {
    Number(u64),
    Text(String),
    /// The flag is repeated.
    List(Vec<String>),
}

impl Settings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn arguments(&self) -> impl Iterator<Item = String> {
        self.0.iter().flat_map(|(key, value)| {
            let values = match value {
                Value::Number(number) => vec![number.to_string()],
                Value::Text(text) => vec![text.clone()],
                Value::List(texts) => texts.clone(),
            };
            values
                .into_iter()
                .flat_map(|value| [format!("--{}", key.replace('_', "-")), value.trim().to_owned()])
        })
    }
}
