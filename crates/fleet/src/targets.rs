//! The fleet's metrics ports, as a file for Prometheus's `file_sd_configs`.

use serde_json::json;

use crate::{Kind, Plan, port};

pub const FILE: &str = "prometheus-targets.json";

/// Alerts and dashboards then name each node as the fleet file does.
pub fn text(plan: &Plan) -> String {
    let groups = Vec::from_iter(plan.nodes().map(|(kind, node)| {
        let role = if kind == Kind::Host { "host" } else { "replica" };
        json!({"targets": [node.advertised(port::METRICS)], "labels": {"instance": node.name, "role": role}})
    }));
    format!("{:#}\n", json!(groups))
}
