"""Random Lua programs that always end, and return all that they have computed."""

import random
import re

# A letter in angle brackets stands for one of its forms: first those that go no deeper, then the rest.
# Number, String, Any, List, Block, Global function, Value for one, Index, Pattern, Replacement, Format.
FORMS = {
    "N": (
        "0; 1; 2; 3; -1; -2; 0.5; 255; 1e15; 0x10; 1700000000123; n; m; up; t[1]; t.x; select('#', ...)",
        "<N> + <N>; <N> - <N>; <N> * <N>; <N> / 4; math.fmod(<N>, 99) % 7; math.fmod(<N>, 99) % -3;"
        "(<N>) ^ 2; - <N>; (<N>); #(<S>); ('10' + <N>); math.floor(<N>); math.ceil(<N>); math.abs(<N>);"
        "math.max(<N>, <N>); math.fmod(<N>, 5); (math.modf(<N>)); (<A> and <N> or <N>);"
        "(tonumber(<S>) or <N>); (f(<N>, <A>)); ((<S>):find(<P>, <I>) or 0); ((<S>):byte(<I>) or 0)",
    ),
    "S": (
        r"''; 'a'; 'Hello, world'; '12'; ' 0x1F '; '1e2'; 'a.b(c)d'; '\0\255\n'; [[k=v]]; s; t.s",
        "(<S> .. <S>); (<S> .. (<N>) .. <S>); tostring(<N>); type(<A>); (<S>):sub(<I>, <I>); (<S>):upper();"
        "(<S>):reverse(); (<S>):rep(<I>); ((<S>):gsub(<P>, <R>)); ((<S>):gsub(<P>, <R>, <I>));"
        "tostring(((<S>):match(<P>, <I>))); table.concat({<S>, <N>, <S>}, <S>); string.format(<F>, <N>);"
        "string.format('%5s|%-3.2s|%q', <N>, <N>, <S>); (<A> and <S> or <S>); string.sub(<N>, <I>);"
        "string.format('%d %5x %03o %+i %c', <I>, 255, 8, <I>, 65)",
    ),
    "A": (
        "nil; true; false; a; b; t.none; t[2]; (...); 1; 'x'",
        "<N>; <S>; not <A>; <A> and <A>; <A> or <A>; (<A> or <A>); (<A> and <A>); not (<A>);"
        "(<A>) == (<A>); (<A>) ~= (<A>); (<N> < <N>); (<N> >= <N>); (<S> <= <S>); (<S> > <S>); (f(<A>));"
        "({<A>, <A>})[2]; ({k = <A>, [1] = <A>}).k",
    ),
    "L": (
        "...; f(); unpack(u); unpack(u, 2, 3); a, b",
        "<A>; <A>, <L>; f(<L>); select(2, <A>, <L>); select(-1, <A>, <L>); (<S>):find(<P>);"
        "(<S>):byte(<I>, <I>); (<S>):find(<S>, <I>, true); (<S>):gsub(<P>, <R>); pcall(f, <L>);"
        "unpack(u, <I>, <I>); select('2', 1, <L>); tonumber(<S>, 16)",
    ),
    "B": (
        "n = n + 1; a, b = b, a; n, t[1], m = m, n, t[1]; say(a, b, n); local a; local n, m = m, n",
        "say(<L>); n = <N>; m, n = <N>, <N>; s = <S>; a = <A>; a, b = <L>; local a, b = <L>; local n = <N>;"
        "up = <N>; t.x, t[2] = <N>, <A>; <B> <B>; <B> <B> <B>; if <A> then <B> end;"
        "if <A> then <B> elseif <A> then <B> else <B> end; for m = <I>, <I> do <B> end;"
        "for n = 2, 1, -0.5 do later[#later + 1] = function(...) return <L> end <B> end;"
        "for _, m in ipairs({1, 2}) do <B> if <A> then break end end; while <A> do <B> break end;"
        "repeat local z = true <B> until z or <A>;"
        "do local function g(...) <B> return <L> end say(g(<L>)) end;"
        "for x, y in (<S>):gmatch(<P>) do say(x, y) end; table.insert(u, <I> + 0);"
        "table.insert(u, 1, <I> + 0); table.sort(u); say(table.remove(u)); say(table.remove(u, 1));"
        "say(unpack({<L>}, 1, 3)); collectgarbage('setpause', 0); try(<G>, <V>); try(<G>, <V>, <V>);"
        "try(<G>, <V>, <V>, <V>); try(<G>, <V>, <I>, <I>)",
    ),
    "G": (
        "tonumber; unpack; select; assert; rawequal; rawget; table.concat; table.remove; table.maxn;"
        "table.getn; math.min; math.floor; math.abs; math.ldexp; math.frexp; math.modf; string.byte;"
        "string.char; string.sub; string.find; string.match; string.gsub; string.rep; string.len;"
        "string.lower; string.format; cjson.encode; cjson.decode; cmsgpack.pack; bit.bxor",
        "",
    ),
    "V": (
        "nil; true; 0; 2; -1; 2.7; 16; 101; ''; '2'; '-7'; 'ff'; '1 '; '0x'; '%d'; '%s%5.1f'; 'a2b';"
        "{'p', 'q', 3}; {}",
        "",
    ),
    "I": (
        "0; 1; 2; 3; -1; -3; '2'",
        "",
    ),
    "P": (
        "'l'; '%a+'; '(%w)(%w?)'; '^.-o'; '[^%d,]*'; '%s*$'; '()%.'; '%b()'; '%f[%w]'; '(l)%1'; '';'[a-e%z]'",
        "",
    ),
    "R": (
        "''; '[%0]'; '%1%%'; 7; string.len; {l = 'L', a = false}",
        "",
    ),
    "F": (
        "'%g'; '%.3f'; '%.0f'; '%e'; '%.17g'; '%10.4g'; '%s'; '%+08.2f'",
        "",
    ),
}
START = """local out, later, up, t, u = {}, {}, 5, {4, x = 6, s = 'field'}, {3, 1, 2}
local function say(...) for i = 1, select('#', ...) do out[#out + 1] = tostring((select(i, ...))) end
  out[#out + 1] = '|' end
local function tell(ok, ...) local all = {...}
  for i, it in pairs(all) do all[i] = type(it) == 'table' and #it or it end
  say(ok, unpack(all, 1, ok and select('#', ...) or 0)) end
local function try(...) tell(pcall(...)) end
local function f(...) return ... end
local function main(...) local n, m, s, a, b = 1, 2, 'text', nil, true
"""
END = """
say(n, m, s, a, b, up, t.x, unpack(u)) for _, g in ipairs(later) do say(g()) end end
say((pcall(main, 7, nil))) return table.concat(out, ' ')"""


def expand(rng: random.Random, text: str, depth: int, grammar: dict[str, tuple[str, str]] = FORMS) -> str:
    def one(found: re.Match[str]) -> str:
        flat, deep = grammar[found[1]]
        forms = deep if deep and depth > 0 and rng.random() < 0.8 else flat
        return expand(rng, rng.choice(forms.split(";")).strip(), depth - 1, grammar)

    return re.sub("<([A-Z])>", one, text)


def program(seed: int) -> str:
    # An instruction can name only the first 256 constants.
    crowd = "f(" + ", ".join(map(str, range(1000, 1245))) + ") " if seed % 7 == 0 else ""
    return START + crowd + expand(random.Random(seed), "<B> " * (1 + seed % 4), 2 + seed % 5) + END
