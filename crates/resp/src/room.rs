//! Memory for the replies of one transaction, charged while they are made.

use keelbox_enclave::{Charge, FREE_BYTES, Share, TxnError};

use crate::{
    keyspace::{Result, Wait},
    reply::Reply,
};

/// What the strings of one reply may add up to, and how many it may have. One at both limits still fits a default share.
pub const MAX_REPLY_BYTES: usize = 64 << 20;
const MAX_REPLY_STRINGS: usize = 3_000_000;

/// What a tenant must be able to take before a client that reads nothing may hold more, or a subscriber may go on holding any.
const SPARE_BYTES: usize = 4 << 20;

pub fn has_room_to_spare(charge: &Charge) -> bool {
    charge.share().try_charge(SPARE_BYTES).is_ok()
}

/// Charges what a connection holds beyond what every connection may.
pub fn charge_connection(charge: &mut Charge, held_bytes: usize) {
    charge.force(held_bytes.saturating_sub(FREE_BYTES).next_multiple_of(FREE_BYTES));
}

pub struct Room {
    pub charge: Charge,
    /// What the connection may still hold without a charge.
    free_bytes: usize,
    taken_bytes: usize,
    /// What its messages have been charged.
    published_bytes: usize,
    /// What the running command's reply has so far.
    reply_bytes: usize,
    reply_strings: usize,
}

/// How far a reply had got when an inner one began.
pub struct Outer([usize; 3]);

impl Room {
    pub fn new(share: &Share, free_bytes: usize) -> Self {
        Self {
            charge: share.empty_charge(),
            free_bytes,
            taken_bytes: 0,
            published_bytes: 0,
            reply_bytes: 0,
            reply_strings: 0,
        }
    }

    pub fn share(&self) -> &Share {
        self.charge.share()
    }

    pub fn taken_bytes(&self) -> usize {
        self.taken_bytes + self.published_bytes
    }

    /// A charge of its own for a message, which outlives its request for as long as any mailbox has it.
    pub fn charge_message(&mut self, bytes: usize) -> Result<Charge> {
        self.published_bytes += bytes;
        if self.published_bytes > MAX_REPLY_BYTES {
            let (what, limit_bytes) = ("what a transaction publishes", MAX_REPLY_BYTES as u64);
            return Err(TxnError::TooLarge { what, limit_bytes }.into());
        }
        let mut charge = self.share().empty_charge();
        charge.resize_or_claim(bytes).map_err(|_| Wait::Room(self.charge.bytes() + self.published_bytes))?;
        Ok(charge)
    }

    pub fn begin_reply(&mut self) {
        (self.reply_bytes, self.reply_strings) = (0, 0);
    }

    /// Begins a reply that is dropped before the running command's goes on. Its charge stays, for the next.
    pub fn begin_inner_reply(&mut self) -> Outer {
        let outer = Outer([self.taken_bytes, self.reply_bytes, self.reply_strings]);
        self.begin_reply();
        outer
    }

    pub fn end_inner_reply(&mut self, Outer(outer): Outer) {
        [self.taken_bytes, self.reply_bytes, self.reply_strings] = outer;
    }

    /// Fails if the running command's reply cannot have so many more strings.
    pub fn expect(&self, strings: usize) -> Result<()> {
        let (limit, unit) = match () {
            () if self.reply_bytes > MAX_REPLY_BYTES => (MAX_REPLY_BYTES, "bytes"),
            () if strings > MAX_REPLY_STRINGS - self.reply_strings => (MAX_REPLY_STRINGS, "strings"),
            () => return Ok(()),
        };
        Err(Reply::error(format_args!("ERR the reply is over its limit of {limit} {unit}")).into())
    }

    /// Makes room for one string of that reply, of so many [`Reply::bytes`].
    pub fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.reply_bytes = self.reply_bytes.saturating_add(bytes.saturating_sub(size_of::<Reply>()));
        self.expect(1)?;
        self.reply_strings += 1;
        self.taken_bytes += bytes;
        let charged_bytes = self.taken_bytes.saturating_sub(self.free_bytes).next_multiple_of(FREE_BYTES);
        self.charge.resize_or_claim(charged_bytes).map_err(|_| Wait::Room(charged_bytes).into())
    }

    pub fn take(&mut self, part: Reply) -> Result<Reply> {
        self.reserve(part.bytes()).map(|()| part)
    }
}
