# B3033: a peer's landmark hid a forcing

## Found by

A model, testing the archive of release 0.9.0.

## How it showed

A host heard of a forcing from a peer before the leader told it. It never booted its idle tenants of that group again, and when it died they did not fail over.

## Cause

A forcing was news if the leader's epoch differed from that of the host's first landmark. The peer's landmark had replaced that one.

## Fix

A host keeps the epoch that a leader last told it apart from its landmarks.

## Test

`a_leaders_word_of_a_forcing_is_news_though_a_peer_has_told_of_it` in `crates/ledger-client/src/landmarks.rs`.

## Cost

A host that starts asks each group that has ever been forced for its unchecked tenants.
