//! Memory for the replies of one transaction, charged while they are made.

use keelbox_enclave::{Charge, FREE_BYTES, Share};

use crate::{
    keyspace::{Result, Wait},
    reply::Reply,
};

pub const MAX_REPLY_BYTES: usize = 64 << 20;

pub struct Room {
    pub charge: Charge,
    /// What the connection may still hold without a charge.
    free_bytes: usize,
    taken_bytes: usize,
    /// What had been taken when the running command began.
    before_bytes: usize,
}

impl Room {
    pub fn new(share: &Share, free_bytes: usize) -> Self {
        Self { charge: share.empty_charge(), free_bytes, taken_bytes: 0, before_bytes: 0 }
    }

    pub fn share(&self) -> &Share {
        self.charge.share()
    }

    pub fn taken_bytes(&self) -> usize {
        self.taken_bytes
    }

    pub fn begin_reply(&mut self) {
        self.before_bytes = self.taken_bytes;
    }

    /// Makes room for a part of the running command's reply.
    pub fn reserve(&mut self, bytes: usize) -> Result<()> {
        if bytes > MAX_REPLY_BYTES - (self.taken_bytes - self.before_bytes) {
            let extra = size_of::<Reply>();
            let error = format_args!(
                "ERR the reply is over its limit of {MAX_REPLY_BYTES} bytes, counting {extra} extra for each string"
            );
            return Err(Reply::error(error).into());
        }
        self.taken_bytes += bytes;
        let charged_bytes = self.taken_bytes.saturating_sub(self.free_bytes).next_multiple_of(FREE_BYTES);
        self.charge.resize_or_claim(charged_bytes).map_err(|_| Wait::Room(charged_bytes).into())
    }

    pub fn take(&mut self, part: Reply) -> Result<Reply> {
        self.reserve(part.bytes()).map(|()| part)
    }
}
