//! The functions of `math` in which the library differs from Valkey.

use std::cell::RefCell;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rilua::{Val, vm::state::LuaState};

use super::state::{Given, Library, State, fail};

pub const LIBRARY: Library = &[
    ("random", random),
    ("randomseed", |state| {
        GENERATOR.set(Generator::Seeded(u64::from(state.int(1)? as u32) << 16 | 0x330e));
        Ok(0)
    }),
    ("modf", |state| {
        let (fraction, whole) = libm::modf(state.number(1)?);
        state.give([whole, fraction].map(Val::Num))
    }),
    ("ldexp", |state| state.give([Val::Num(libm::ldexp(state.number(1)?, state.int(2)? as i32))])),
];

enum Generator {
    /// Its state is wide enough for no two scripts to draw the same numbers.
    Fresh(SmallRng),
    /// POSIX's `lrand48`, so that a script's own seed gives what it does in Valkey.
    Seeded(u64),
}

thread_local! {
    /// The running script's.
    static GENERATOR: RefCell<Generator> = const { RefCell::new(Generator::Seeded(0)) };
}

pub fn begin(seed: u64) {
    GENERATOR.set(Generator::Fresh(SmallRng::seed_from_u64(seed)));
}

impl Generator {
    fn fraction(&mut self) -> f64 {
        match self {
            Self::Fresh(generator) => generator.random(),
            Self::Seeded(bits) => {
                *bits = bits.wrapping_mul(0x5_deec_e66d).wrapping_add(11) % (1 << 48);
                f64::from((*bits >> 17) as i32 % i32::MAX) / f64::from(i32::MAX)
            }
        }
    }
}

/// Valkey would cut the bounds to 32 bits.
fn random(state: &mut LuaState) -> Given {
    let (fraction, count) = (GENERATOR.with_borrow_mut(Generator::fraction), state.arguments().len());
    let (least, most) = match count {
        0 => return state.give([Val::Num(fraction)]),
        1 => (1, state.long(1)?),
        2 => (state.long(1)?, state.long(2)?),
        _ => return fail("wrong number of arguments"),
    };
    if least > most {
        return Err(state.arg_error(count, "interval is empty"));
    }
    state.give([Val::Num((fraction * (most.abs_diff(least) as f64 + 1.0)).floor() + least as f64)])
}
