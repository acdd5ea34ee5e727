# Our own Lua libraries on another's machine

## The problem

Scripts must compute what they do in Valkey. `rilua`'s functions [often did not](bugs/B859-lua-stored-other-values.md), and wrapping each case that was found never ended.

## The options

| Option | Why, or why not |
|---|---|
| Wrap more cases | It leaves those that nobody has found, and the copy of a string at each call |
| C's Lua, through `mlua` | A flaw in it runs native code, so each tenant would need a process |
| Keep a patched copy of `rilua` | 40,000 lines to look after |
| **Write the functions, and keep the parser, the machine and the tables** | About 1,200 lines. All take their arguments in one way, which borrows strings and casts as C does |

## What follows from it

- `%` and `..` compile to calls. If a call declines, the machine's own instruction runs, so an error still names its variable.
- With `..` and the libraries in our hands, so is the making of long strings. That lets us [intern them by a whole hash](bugs/B927-scripts-on-long-strings-never-finished.md).
- Where C leaves a cast undefined, we give what Valkey does on x86-64, on every processor. A script then stores the same value on any host.
- `tests/clients/random_lua_calls.py` calls the functions with sound, odd and wrong arguments. Add any new function to it.
