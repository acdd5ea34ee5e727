//! When a state's garbage is collected, and how its long strings are found again.
//!
//! The library judges what is alive by what has been allocated, so each of its collections would wait twice as long as the last.
//! It also hashes only 32 bytes of a string, so similar strings would all be compared with one another.

use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    mem::{ManuallyDrop, offset_of, transmute},
};

use rilua::{
    LuaApiMut, Val,
    vm::{
        gc::collector::{DEFAULT_GC_PAUSE, EST_STRING_SIZE},
        state::LuaState,
        string::{LuaString, StringTable},
        value::Userdata,
    },
};

use super::state::{Given, State};

/// The library hashes every byte of a shorter one.
const LONG_STRING_BYTES: usize = 32;
/// Between these, a state may make as much garbage as it has alive.
const MIN_GARBAGE_BYTES: usize = 64 << 10;
const MAX_GARBAGE_BYTES: usize = 8 << 20;

/// By hash, and then by order of arrival.
#[derive(Default)]
struct LongStrings {
    all: BTreeMap<(u64, u64), Val>,
    arrivals: u64,
    hasher: foldhash::fast::RandomState,
}

pub fn install(state: &mut LuaState) {
    // Whole collections need no write barrier, so none can be missing.
    state.gc_set_step_multiplier(0);
    let strings = Val::Userdata(state.gc.alloc_userdata(Userdata::new(Box::<LongStrings>::default())));
    _ = state.set(Val::Table(state.registry), Val::Num(1.0), strings);
}

/// Call this before each script.
pub fn begin(state: &mut LuaState) {
    state.gc_set_pause(DEFAULT_GC_PAUSE);
    await_collection(state);
}

/// Leaves one piece of garbage, whose finalizer runs as the next collection ends.
fn await_collection(state: &mut LuaState) {
    if !state.gc.userdata.iter().any(|(_, data, _)| data.metatable().is_some() && !data.finalized())
        && let Val::Table(metatable) = state.library(&[("__gc", after_collection)], &[])
    {
        state.gc.alloc_userdata(Userdata::with_metatable(Box::new(()), metatable));
    }
}

fn after_collection(state: &mut LuaState) -> Given {
    with_long_strings(state, |strings, state| strings.all.retain(|_, it| alive(state, *it).is_some()));
    let garbage_bytes = live_bytes(state).clamp(MIN_GARBAGE_BYTES, MAX_GARBAGE_BYTES);
    // The library now counts on from its own figure, and collects at twice this one.
    state.gc.gc_state.estimate = (state.gc.estimate_memory() + garbage_bytes) / 2;
    await_collection(state);
    Ok(0)
}

/// It includes any garbage.
pub fn live_bytes(state: &LuaState) -> usize {
    state.gc.estimate_memory() + content_bytes(state)
}

/// What strings and tables hold, which the library's own count leaves out.
pub fn content_bytes(state: &LuaState) -> usize {
    state.gc.string_arena.iter().map(|(_, string, _)| string.len()).sum::<usize>()
        + state.gc.tables.iter().map(|(_, table, _)| table.estimated_memory()).sum::<usize>()
}

/// A table knows a key by its identity. So every long string that a script can see must come from here, also one that the
/// library has made, such as an error's text.
pub fn intern(state: &mut LuaState, bytes: &[u8]) -> Val {
    if bytes.len() < LONG_STRING_BYTES {
        return Val::Str(state.gc.intern_string(bytes));
    }
    with_long_strings(state, |strings, state| {
        let hash = strings.hasher.hash_one(bytes);
        let mut alike = strings.all.range((hash, 0)..=(hash, u64::MAX)).map(|(_, string)| *string);
        alike.find(|string| alive(state, *string) == Some(bytes)).unwrap_or_else(|| {
            let gc = &mut state.gc;
            gc.gc_state.track_alloc(EST_STRING_SIZE + bytes.len());
            let new = StringTable::new().intern(bytes, &mut gc.string_arena, gc.current_white);
            // This one decides the order of `pairs`, so it is the same in every sandbox.
            let hash_as_key = foldhash::quality::FixedState::default().hash_one(bytes) as u32;
            set_hash(gc.string_arena.get_mut(new).expect("it has just been made"), hash_as_key);
            let string = Val::Str(new);
            strings.arrivals += 1;
            strings.all.insert((hash, strings.arrivals), string);
            string
        })
    })
}

/// Sets what places a string in a table, which the library has no way to do. It must be in none yet.
#[allow(unsafe_code)]
fn set_hash(string: &mut LuaString, hash: u32) {
    struct Twin {
        hash: u32,
        _data: &'static [u8],
    }
    // Rust does not promise that the two are laid out alike, so the build fails unless they are: a constant must be valid,
    // and a string is not if any of its fields lies on the twin's padding. Both hashes share a word with that padding.
    const _: ManuallyDrop<LuaString> = unsafe { transmute(Twin { hash: 0, _data: &[] }) };
    const { assert!(size_of::<Twin>() == 24 && align_of::<LuaString>() == 8) };
    let old = string.hash();
    // SAFETY: the pinned release has a `u32` and a boxed slice, and the first is where the twin has it, as shown above.
    let field = unsafe { &mut *std::ptr::from_mut(string).byte_add(offset_of!(Twin, hash)).cast::<u32>() };
    assert_eq!(*field, old, "the library's strings are laid out as their twin is");
    *field = hash;
}

fn alive(state: &LuaState, string: Val) -> Option<&[u8]> {
    let Val::Str(string) = string else { return None };
    Some(state.gc.string_arena.get(string)?.data())
}

fn with_long_strings<T>(state: &mut LuaState, call: impl FnOnce(&mut LongStrings, &mut LuaState) -> T) -> T {
    fn kept(state: &mut LuaState) -> Option<&mut LongStrings> {
        let Val::Userdata(kept) = state.gc.tables.get(state.registry)?.get_int(1) else { return None };
        state.gc.userdata.get_mut(kept)?.downcast_mut()
    }
    let place = kept(state).expect("they are installed first");
    let mut strings =
        LongStrings { all: std::mem::take(&mut place.all), hasher: place.hasher.clone(), ..*place };
    let result = call(&mut strings, state);
    *kept(state).expect("they were there above") = strings;
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B1141. A table finds a key among those whose hashes end alike.
    #[test]
    fn eighty_thousand_similar_keys_spread_over_a_table() {
        let (state, mut counts) = (&mut LuaState::new(), vec![0; 1 << 17]);
        install(state);
        for number in 100_000..180_000 {
            let Val::Str(key) = intern(state, format!("{}{number}!", "x".repeat(250)).as_bytes()) else {
                panic!("it is a string")
            };
            counts[state.gc.string_arena.get(key).unwrap().hash() as usize % (1 << 17)] += 1;
        }
        assert!(counts.iter().all(|count| *count < 16));
    }
}
