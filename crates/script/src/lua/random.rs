//! `math.random`. The library's own generator has 31 bits of state, so among 50,000 scripts two would draw the same numbers.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rilua::{stdlib::math, vm::state::LuaState};

use super::state::{Given, Library};

pub const MATH: Library = &[("random", random)];

/// The state is a seed of 64 bits, which yields one draw and the next seed. The library checks the arguments and scales the draw.
fn random(state: &mut LuaState) -> Given {
    let mut generator = SmallRng::seed_from_u64(state.rng_state);
    state.rng_state = generator.random();
    let given = math::math_random(state);
    state.rng_state = generator.random();
    given
}
