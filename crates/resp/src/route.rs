//! A conversation's way to its tenant's owner. A move or a failover replaces this, and nothing else.

use std::task::{Context, Poll};

use keelbox_enclave::Traffic;
use tokio::time::Instant;

use crate::{
    batch::Answer,
    conversation::{Conversation, Ending},
    runner::{Means, Runner},
    tunnel::Link,
};

/// The answers that are taken from a tunnel in one turn, so that what they hold is charged as it grows.
const TURN_BYTES: usize = 48 << 10;

pub enum Route {
    /// This host is the owner. The batches run in the conversation's own task.
    Here(Box<Runner>),
    Away(Box<Link>),
}

impl Route {
    /// What it holds besides the conversation's batches.
    pub fn held_bytes(&self) -> usize {
        match self {
            Self::Here(runner) => runner.held_bytes(),
            Self::Away(link) => link.held_bytes(),
        }
    }

    pub fn is_backed_up(&self) -> bool {
        matches!(self, Self::Away(link) if link.is_backed_up())
    }

    /// Passes the conversation's bill on.
    pub fn bill(&mut self, conversation: &mut Conversation) {
        match (std::mem::take(conversation.bill()), self) {
            (traffic, _) if traffic == Traffic::default() => {}
            (traffic, Self::Here(runner)) => runner.session().count(traffic),
            (traffic, Self::Away(link)) => link.bill(traffic),
        }
    }

    /// Passes batches one way and answers the other, and says whether anything has happened. This process last `woke` from a
    /// long pause at that time.
    pub fn exchange(
        &mut self,
        context: &mut Context,
        conversation: &mut Conversation,
        woke: impl Fn() -> Instant,
        means: Means,
    ) -> Result<bool, Ending> {
        let mut has_moved = false;
        match self {
            Self::Here(runner) => {
                if *conversation.bill() != Traffic::default() {
                    runner.session().count(std::mem::take(conversation.bill()));
                }
                conversation.next_card(|| true).into_iter().for_each(|card| runner.show(card));
                if conversation.awaits_footing() {
                    conversation.note_answer(Answer::Footing(runner.footing(false)))?;
                    has_moved = true;
                }
                if !conversation.takes_answers() {
                    runner.excuse_stall(means.clock.now);
                }
                while runner.takes_orders()
                    && let Some(order) = conversation.next_order(&woke)
                {
                    runner.push(order);
                    has_moved = true;
                }
                has_moved |= runner.poll(context, means);
                runner.take_strain().into_iter().for_each(|strain| conversation.note_strain(strain));
                while conversation.takes_answers() {
                    let Some(answer) = runner.next_answer() else {
                        return conversation.note_owners_silence().map(|()| has_moved);
                    };
                    conversation.note_answer(answer)?;
                    has_moved = true;
                }
            }
            // Answers first, since no batch should leave for an owner that is about to be given up.
            Self::Away(link) => {
                let now = means.clock.now;
                has_moved = hear(link, context, conversation, means).inspect_err(|_| {
                    if link.is_within_order() {
                        conversation.take_last_order_back();
                    }
                })?;
                conversation.next_card(|| link.takes_card()).into_iter().for_each(|card| link.show(card));
                if !conversation.has_sent_any()
                    && let Some(trip) = link.crowded_trip(now)
                {
                    has_moved |= conversation.turn_down_hopeless(trip);
                }
                // More batches would only be in doubt with those that have gone. The answers to those end the wait.
                let is_stalled = conversation.has_sent_any()
                    && conversation.unanswered_since().is_some_and(|since| link.is_stalled(since, now));
                let is_spaced = conversation.gathers_until(|| link.spaced_until());
                // A bill would take a packet of its own.
                if !is_spaced {
                    link.bill(std::mem::take(conversation.bill()));
                }
                while !is_stalled
                    && !is_spaced
                    && link.takes_orders()
                    && let Some(order) = conversation.next_order(&woke)
                {
                    link.push(order, now);
                    has_moved = true;
                }
                let was_backed_up = link.is_backed_up();
                if let Some(draft) = conversation.draft() {
                    link.send_ahead(draft, conversation.dialect());
                }
                has_moved |=
                    link.send(context, conversation.awaits_owner()) || was_backed_up && !link.is_backed_up();
            }
        }
        Ok(has_moved)
    }
}

fn hear(
    link: &mut Link,
    context: &mut Context,
    conversation: &mut Conversation,
    means: Means,
) -> Result<bool, Ending> {
    let (held_bytes, mut has_heard) = (conversation.held_bytes(), false);
    // A footing does not wait for the client to read, or its writes would leave without envelopes.
    while conversation.takes_answers() && conversation.held_bytes() < held_bytes + TURN_BYTES
        || link.has_footing()
    {
        match link
            .poll_answer(context, (means.charge, means.clock), |answer| conversation.note_answer(answer))
        {
            Poll::Ready(taken) => taken.unwrap_or(Err(Ending::Broken))?,
            Poll::Pending => return conversation.note_owners_silence().map(|()| has_heard),
        }
        has_heard = true;
    }
    Ok(has_heard)
}
