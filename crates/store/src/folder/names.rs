//! File names. Each starts with the tenant's id, so a reused tenant name never confuses two tenants' files.

use keelbox_chain::{SegmentId, TenantId};

const UNREAD: &str = "-unread";

pub fn segment(tenant: TenantId, segment: SegmentId) -> String {
    format!("{}-{}-{}.seg", hex::encode(tenant.0), segment.generation, hex::encode(segment.random))
}

pub fn aside(tenant: TenantId, id: SegmentId, mark: [u8; 8]) -> String {
    format!("{}.aside-{}", segment(tenant, id), hex::encode(mark))
}

pub fn parse_aside(tenant: TenantId, file: &str) -> Option<SegmentId> {
    parse_segment(tenant, file.split_once(".aside-")?.0)
}

/// A file that is set aside because a part of it could not be read.
pub fn unread(tenant: TenantId, id: SegmentId, mark: [u8; 8]) -> String {
    aside(tenant, id, mark) + UNREAD
}

pub fn parse_unread(tenant: TenantId, file: &str) -> Option<SegmentId> {
    parse_aside(tenant, file.strip_suffix(UNREAD)?)
}

pub fn note(tenant: TenantId) -> String {
    format!("{}-held", hex::encode(tenant.0))
}

pub fn owner(file: &str) -> Option<TenantId> {
    sixteen_bytes(file.split_once('-')?.0).map(TenantId)
}

/// The inverse of [`segment`].
pub fn parse_segment(tenant: TenantId, file: &str) -> Option<SegmentId> {
    let (generation, random) = file.strip_suffix(".seg")?.split_once('-')?.1.split_once('-')?;
    let id = SegmentId { generation: generation.parse().ok()?, random: sixteen_bytes(random)? };
    (segment(tenant, id) == file).then_some(id)
}

fn sixteen_bytes(text: &str) -> Option<[u8; 16]> {
    hex::FromHex::from_hex(text).ok()
}
