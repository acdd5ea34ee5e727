//! What mirroring shows to Prometheus.

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};

#[derive(Default)]
pub(crate) struct Metrics {
    pub shipped_bytes: Counter,
    pub caught_up_bytes: Counter,
    pub healed_bytes: Counter,
    pub scrubbed_bytes: Counter,
    pub faults: Counter,
    pub messages: Counter,
    pub links: Gauge,
    pub missing_copies: Gauge,
    pub unwritable_tenants: Gauge,
    pub held_copies: Gauge,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let (metrics, registry) = (Self::default(), registry.sub_registry_with_prefix("mirror"));
        for (name, help, counter) in [
            ("shipped_bytes", "Bytes sent to mirrors as they were written", &metrics.shipped_bytes),
            (
                "caught_up_bytes",
                "Bytes read back from disk for mirrors that lacked them",
                &metrics.caught_up_bytes,
            ),
            ("healed_bytes", "Bytes fetched from other hosts to repair this one", &metrics.healed_bytes),
            ("scrubbed_bytes", "Bytes of held copies that the scrub has checked", &metrics.scrubbed_bytes),
            ("faults", "Times that a held copy was found damaged, missing or unwritable", &metrics.faults),
            ("messages", "Messages written to the links to other hosts, bulk apart", &metrics.messages),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("missing_copies", "Mirrors of this host's tenants that are not whole", &metrics.missing_copies),
            ("unwritable_tenants", "Tenants with no whole mirror", &metrics.unwritable_tenants),
            ("links", "Links to other hosts that carry commits or heartbeats", &metrics.links),
            ("held_copies", "Copies on this host, its own tenants' included", &metrics.held_copies),
        ] {
            registry.register(name, help, gauge.clone());
        }
        metrics
    }
}
