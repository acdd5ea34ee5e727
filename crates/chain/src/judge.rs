//! The judge of a ledger that may have gone back.
//!
//! A boot, a sign-up, the denial of a name and a reinstatement each gather what the hosts say, and act on this ruling.

/// What the hosts that have answered keep, and the ledger lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    None,
    /// Going on from one head keeps all of it.
    OneLine,
    /// No head is proved to have all the rest.
    Forked,
}

/// What is known of one tenant, or of one name.
#[derive(Clone, Debug)]
pub struct Evidence<Host> {
    pub loss: Loss,
    /// The hosts that must be heard, and are silent or cannot read all that they have.
    pub unheard: Vec<Host>,
}

#[derive(Clone, Copy, Debug)]
pub enum Asker<'a, Host> {
    /// One who would go on from the ledger as it is.
    Anyone,
    /// One who would bring the ledger forward, and gives up whatever these hosts have.
    Operator { without: &'a [Host] },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ruling<Host> {
    /// Nothing is given up by going on.
    Serve,
    Wait(Vec<Host>),
    /// Only a reinstatement can help.
    Refuse,
    /// Something must be given up, so the operator says what.
    Choose,
}

impl<Host: PartialEq> Evidence<Host> {
    /// One loss is enough for a refusal. The operator first hears everybody, since any answer can change what is best.
    pub fn judge(self, asker: Asker<Host>) -> Ruling<Host> {
        let Self { loss, mut unheard } = self;
        if let Asker::Operator { without } = asker {
            unheard.retain(|host| !without.contains(host));
        }
        match (asker, loss) {
            (Asker::Anyone, Loss::OneLine | Loss::Forked) => Ruling::Refuse,
            _ if !unheard.is_empty() => Ruling::Wait(unheard),
            (_, Loss::Forked) => Ruling::Choose,
            (_, Loss::None | Loss::OneLine) => Ruling::Serve,
        }
    }
}
