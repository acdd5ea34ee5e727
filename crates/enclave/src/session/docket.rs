//! A session's part in its tenant's [docket](keelbox_region::docket).

use keelbox_chain::TenantName;
use keelbox_region::{Payer, docket::History};
use keelbox_shares::Charge;

use super::Session;
use crate::{Error, env::Env};

impl Session {
    /// The history and the number of the generation that is being served.
    pub async fn history(&self) -> Result<(History, u64), Error> {
        let serving = self.serving().await?;
        Ok((serving.region.history(serving.era), serving.generation.number))
    }
}

/// Charges the tenant's share, and keeps no hold on that while there is nothing to charge.
pub(crate) fn docket_payer(env: &Env, name: &TenantName) -> Payer {
    let (shares, name, mut charge) = (env.shares.clone(), name.clone(), None::<Charge>);
    Box::new(move |bytes| {
        charge.get_or_insert_with(|| shares.of(name.as_str()).empty_charge()).force(bytes);
        charge.take_if(|_| bytes == 0);
        charge.as_ref().is_none_or(Charge::is_within_share)
    })
}
