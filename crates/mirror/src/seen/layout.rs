//! The bytes of a file of heads, and how damage is told from a torn tail. No I/O.
//!
//! ```text
//! file  = format:u8 (2)  seal seal  entry*
//! seal  = postcard(bytes(0  mac  synced:u64))
//! entry = postcard(bytes(postcard(head, earlier generations)  mac  mac?))  |  postcard(bytes(0  mac  postcard(memo)))
//! ```
//!
//! An entry replaces the earlier ones that it descends from, and inherits their generations. Each has a [MAC](Keyring::tag_published),
//! so the host can withhold or replay a head that was published, and cannot make one up. Format 1 has no earlier generations.
//!
//! After each sync one **seal** is written over, with the length that is now durable. The two take turns, so a power cut leaves one.
//! A bad entry before that length is damage, and one after it is a torn tail. Releases up to 0.9.0 write no seals, and skip
//! them as memos with a wrong MAC.
//!
//! A recovered fleet has the lost one's keys, so a MAC is **bound** to the ledger's id, unless that is the first. Release 0.9.0
//! knows only the unbound MAC, which therefore comes first until level 10.

use keelbox_chain::{Head, Lineage};
use keelbox_machine::level::{Level, Levels};
use keelbox_seal::{HostKey, Keyring, LedgerId};

use super::Memo;

type Mac = [u8; 32];

const FORMAT: u8 = 2;
/// No head begins with it.
const MEMO_TAG: u8 = 0;
const SEAL_BYTES: usize = 2 + size_of::<Mac>() + size_of::<u64>();
const FIRST_ENTRY: usize = 1 + 2 * SEAL_BYTES;

pub(super) struct Layout {
    keys: Keyring,
    memo_key: HostKey,
    seal_key: HostKey,
    ledger: LedgerId,
    levels: Levels,
}

/// The authentic entries of one file, oldest first.
#[derive(Default)]
pub(super) struct Contents {
    /// Each with whether it is proved to be of this ledger.
    heads: Vec<(Lineage, bool)>,
    /// Each with the ledger that it names, if any, and whether its writer has bound all its MACs.
    memos: Vec<(Memo, Option<LedgerId>, bool)>,
    /// Something that was synced is not there.
    pub is_damaged: bool,
}

enum Entry<'a> {
    Head(Box<Lineage>, &'a [Mac]),
    Memo(&'a Mac, &'a [u8]),
}

impl Layout {
    pub fn new(keys: Keyring, ledger: LedgerId, levels: Levels) -> Self {
        let (memo_key, seal_key) =
            (keys.own_key("keelbox memo key v1"), keys.own_key("keelbox heads seal key v1"));
        Self { keys, memo_key, seal_key, ledger, levels }
    }

    /// A whole file, sealed as it will be once it has been synced.
    pub fn begin(&self, heads: &[Lineage]) -> Vec<u8> {
        let entries = self.encode_heads(heads);
        let seal = self.seal((FIRST_ENTRY + entries.len()) as u64);
        [&[FORMAT][..], &seal, &seal, &entries].concat()
    }

    pub fn seal(&self, synced: u64) -> Vec<u8> {
        let len = synced.to_le_bytes();
        framed(&[&[MEMO_TAG], &self.seal_key.tag(&[&self.ledger.0[..], &len].concat()), &len])
    }

    /// Where the seal goes after a file's sync of this number.
    pub fn seal_offset(syncs: u64) -> u64 {
        1 + syncs % 2 * SEAL_BYTES as u64
    }

    pub fn encode_heads(&self, heads: &[Lineage]) -> Vec<u8> {
        let has_both = !self.ledger.is_first() && !self.levels.allow(Level::TEN);
        let encode = |lineage: &Lineage| {
            let unbound = if has_both { self.mac(lineage, LedgerId::default()) } else { None };
            let macs = Vec::from_iter(unbound.into_iter().chain([self.mac(lineage, self.ledger)?]));
            Some(framed(&[
                &postcard::to_stdvec(lineage).expect("a head can be encoded"),
                macs.as_flattened(),
            ]))
        };
        Vec::from_iter(heads.iter().filter_map(encode)).concat()
    }

    pub fn encode_memo(&self, memo: &Memo) -> Vec<u8> {
        let body = memo.encode(self.ledger);
        framed(&[&[MEMO_TAG], &self.memo_key.tag(&body), &body])
    }

    fn mac(&self, lineage: &Lineage, ledger: LedgerId) -> Option<Mac> {
        let head = lineage.head();
        // The fence's hash covers the generations that it names, so an entry of format 1 needs no other MAC.
        let mut message = [head.fence.hash().0, head.last.hash().0].concat();
        if *lineage != Lineage::of(head) {
            message = postcard::to_extend(lineage, message).expect("a lineage can be encoded");
        }
        if !ledger.is_first() {
            message.splice(..0, ledger.0);
        }
        self.keys.tag_published(head, &message)
    }

    /// `bytes` are all of a file that has been synced, or else its damage means nothing.
    pub fn decode(&self, bytes: &[u8]) -> Contents {
        let sealed = |seal: &[u8]| {
            seal.last_chunk().map(|it| u64::from_le_bytes(*it)).filter(|len| self.seal(*len) == seal)
        };
        let seals = bytes.get(1..FIRST_ENTRY).into_iter().flat_map(|it| it.chunks(SEAL_BYTES));
        let synced = seals.filter_map(sealed).max();
        let (format, start) = if synced.is_some() { (FORMAT, FIRST_ENTRY) } else { (format_of(bytes), 1) };
        let (mut contents, mut sound, mut is_broken) = (Contents::default(), start, false);
        for (entry, end) in entries(format, bytes, start) {
            is_broken |= entry.and_then(|entry| self.admit(entry, &mut contents)).is_none();
            sound = if is_broken { sound } else { end };
        }
        contents.is_damaged = match synced {
            Some(synced) => (sound as u64) < synced,
            // An earlier release's file, or a stranger's. Only its first entry is sure to have been synced.
            None => {
                let is_seal = |it: &Option<Entry>| matches!(it, Some(Entry::Memo(_, body)) if body.len() == size_of::<u64>());
                format == 0
                    || entries(format, bytes, 1).map(|it| it.0).find(|it| !is_seal(it)).flatten().is_none()
            }
        };
        contents
    }

    /// `None` unless the entry is authentic.
    fn admit(&self, entry: Entry, contents: &mut Contents) -> Option<()> {
        match entry {
            Entry::Head(lineage, macs) => {
                let is_under = |ledger| self.mac(&lineage, ledger).is_some_and(|it| macs.contains(&it));
                let is_bound = is_under(self.ledger);
                (is_bound || is_under(LedgerId::default())).then(|| contents.heads.push((*lineage, is_bound)))
            }
            Entry::Memo(mac, body) => {
                let memo = self.memo_key.has_tagged(body, mac).then(|| Memo::decode(body))??;
                contents.memos.push(memo);
                Some(())
            }
        }
    }

    /// The heads and memos of each of a disk's `files`, without those of another ledger. What names no ledger counts only on a
    /// disk where a release that did not bind its MACs has run for this one.
    pub fn of_this_ledger(&self, files: Vec<Contents>) -> Vec<(Vec<Lineage>, Vec<Memo>)> {
        let mut memos = files.iter().flat_map(|it| &it.memos);
        let takes_unbound =
            self.ledger.is_first() || memos.any(|(_, of, binds)| *of == Some(self.ledger) && !binds);
        let own = |Contents { heads, memos, .. }| {
            let heads = heads.into_iter().filter(|(_, is_bound)| *is_bound || takes_unbound);
            let memos =
                memos.into_iter().filter(|(_, of, _)| of.map_or(takes_unbound, |it| it == self.ledger));
            (heads.map(|it| it.0).collect(), memos.map(|it| it.0).collect())
        };
        files.into_iter().map(own).collect()
    }
}

/// Each head in a file, with its MAC unchecked.
pub(super) fn unchecked_heads(bytes: &[u8]) -> impl Iterator<Item = Head> {
    entries(format_of(bytes), bytes, 1).filter_map(|(entry, _)| match entry? {
        Entry::Head(lineage, _) => Some(lineage.head().clone()),
        Entry::Memo(..) => None,
    })
}

/// 0 if it has none that is known.
fn format_of(bytes: &[u8]) -> u8 {
    bytes.first().copied().filter(|it| *it <= FORMAT).unwrap_or(0)
}

fn framed(parts: &[&[u8]]) -> Vec<u8> {
    postcard::to_stdvec(&parts.concat()).expect("bytes can be encoded")
}

/// Each entry from `start` on, if it is well formed, with the offset at which it ends.
fn entries(format: u8, bytes: &[u8], start: usize) -> impl Iterator<Item = (Option<Entry<'_>>, usize)> {
    let mut rest = bytes.get(start..).unwrap_or_default();
    std::iter::from_fn(move || {
        let entry;
        (entry, rest) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
        Some((parse(format, entry), bytes.len() - rest.len()))
    })
}

fn parse(format: u8, entry: &[u8]) -> Option<Entry<'_>> {
    let (lineage, macs) = match (format, entry) {
        (_, [MEMO_TAG, memo @ ..]) => {
            return memo.split_first_chunk().map(|(mac, body)| Entry::Memo(mac, body));
        }
        (1, _) => postcard::take_from_bytes(entry).map(|(head, macs)| (Lineage::of(&head), macs)).ok()?,
        _ => postcard::take_from_bytes(entry).ok()?,
    };
    match macs.as_chunks() {
        (macs @ ([_] | [_, _]), []) => Some(Entry::Head(Box::new(lineage), macs)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keys, and a file that release 0.9.0 could have written with them.
    fn golden() -> (Keyring, &'static [u8]) {
        let (keys, file) = postcard::take_from_bytes(include_bytes!("../../tests/golden/heads-2")).unwrap();
        (Keyring::from_bytes(keys, "host"), file)
    }

    fn layout(id: u8, level: Level) -> Layout {
        Layout::new(golden().0, LedgerId([id; 16]), Levels::speaking(level, level))
    }

    /// Release 0.9.0 has bound no head, and has named its ledger with its landmarks.
    fn with_a_released_memo(file: &[u8], of: &Layout) -> Vec<u8> {
        let body = postcard::to_stdvec(&(Memo::default(), of.ledger, [(); 0].as_slice())).unwrap();
        [file, &framed(&[&[MEMO_TAG], &of.memo_key.tag(&body), &body])].concat()
    }

    /// What is left of B3039. The test after it needs the very same heads to count, where they are the fleet's own.
    #[test]
    #[should_panic(expected = "they count")]
    fn a_lost_fleets_heads_do_not_count_beside_a_memo_that_a_release_wrote_for_its_successor() {
        let own = layout(1, Level::TEN);
        let files = [golden().1, &with_a_released_memo(&[FORMAT], &own)].map(|it| own.decode(it));
        assert!(own.of_this_ledger(files.into())[0].0.is_empty(), "they count");
    }

    /// B3039
    #[test]
    fn nothing_of_a_lost_fleet_counts_in_its_successor() {
        let golden = golden().1;
        let counts = |reader: &Layout, files: &[&[u8]]| {
            let own = reader.of_this_ledger(files.iter().map(|it| reader.decode(it)).collect());
            own.iter().fold((0, 0), |(heads, memos), it| (heads + it.0.len(), memos + it.1.len()))
        };
        let (lost, own) = (layout(0, Level::NINE), layout(1, Level::NINE));
        let heads = lost.of_this_ledger(vec![lost.decode(golden)]).remove(0).0;
        let file = |it: &Layout| [it.begin(&heads), it.encode_memo(&Memo::default())].concat();
        let (all, none) = ((heads.len(), 1), (0, 0));
        assert_eq!(counts(&own, &[&file(&own)]), all);
        assert_eq!(counts(&own, &[&file(&layout(1, Level::TEN))]), all);
        assert_eq!(counts(&own, &[golden, &file(&lost), &file(&layout(2, Level::NINE))]), none);
        assert_eq!(counts(&own, &[&[file(&own), lost.encode_heads(&heads)].concat()]), all);
        assert_eq!(counts(&lost, &[&file(&layout(1, Level::TEN))]), none);

        let released = with_a_released_memo(golden, &own);
        assert_eq!(counts(&own, &[&released]), all);
        assert_eq!(counts(&layout(2, Level::NINE), &[&released]), none);
    }
}
