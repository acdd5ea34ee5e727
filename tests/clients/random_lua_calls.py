"""Random calls of every function in Lua's libraries, with arguments that are sound, odd and wrong."""

import random

from random_lua import expand

MATH = (
    "abs acos asin atan ceil cos cosh deg exp floor frexp log log10 modf rad sin sinh sqrt tan tanh "
    "atan2 fmod mod pow ldexp max min"
)
BIT = "tobit bnot bswap band bor bxor lshift rshift arshift rol ror tohex"
OTHERS = {
    "": "assert error getmetatable ipairs loadstring next pairs rawequal rawget rawset select setmetatable "
    "tonumber type unpack",
    "string.": "byte char find format gfind gmatch gsub len lower match reverse sub upper",
    "table.": "concat foreach foreachi getn maxn remove setn sort",
    "coroutine.": "create resume running status wrap yield",
    "cjson.new().": "encode decode encode_sparse_array encode_max_depth decode_max_depth "
    "encode_number_precision encode_keep_buffer encode_invalid_numbers decode_invalid_numbers",
    "cmsgpack.": "pack unpack unpack_one unpack_limit",
    "struct.": "size",
    "redis.": "sha1hex status_reply error_reply",
    "math.": MATH,
    "bit.": BIT,
}
# The Call, any Function, Math's, Bit's, a Value, Number, Index, String, Table, Pattern, pattern's Element,
# Replacement, Layout for format, its Option, Digits, JSON, a Kind for struct, Y a byte,
# and a coroutine's Work.
FORMS = {
    "C": (
        "<F>(); <F>(<V>); <F>(<V>, <V>); <F>(<V>, <V>, <V>); <F>(<S>, <N>, <N>); <F>(<T>, <V>, <I>, <I>);"
        "math.<M>(<N>, <N>); bit.<B>(<N>, <N>); <N> % <N>; <V> % <V>; <N> ^ <N>; <N> .. <N>;"
        "<V> .. <V> .. <V>; tostring(<N>); tonumber('<D>'); tonumber('<D>', 16); tonumber('<D>', <I> + 7);"
        "string.format('a%<L><O>b', <N>); string.format('%<L><O>%%%<L>s', <V>, <S>); string.rep(<V>, <I>);"
        "string.find(<S>, '<P>', <I>); string.match(<S>, '<P>'); string.gsub(<S>, '<P>', <R>);"
        "string.gsub(<S>, '<E>', <R>, <I>); all(string.gmatch(<S>, '<P>')); string.find(<S>, '<E>', <I>, 1);"
        "after(table.insert, <T>, <I>, <V>); after(table.remove, <T>, <N>); after(table.sort, <T>);"
        "all(ipairs(<T>)); math.randomseed(<N>), math.random(), math.random(99), math.random(<I>, <I>);"
        "cjson.decode('<J>'); cjson.decode('[<D>]'); cjson.encode({<N>, <S>, <T>});"
        "cjson.encode({[<N>] = 1});"
        "cmsgpack.unpack(cmsgpack.pack(<V>, <N>)); cmsgpack.pack(<N>, {[<N>] = 1}); cmsgpack.unpack('<Y>');"
        "struct.pack('<K><K>', <N>, <V>); struct.unpack('<K><K><K>', '<Y>03abcdefgh\\0ijklmnopqrs', <I>);"
        "struct.size('<K><K><K>'); pcall(error, <V>, <I>); xpcall(function() error(<V>, <I>) end, id);"
        "load(coroutine.wrap(function() coroutine.yield('return ') coroutine.yield(<V>) end));"
        "steps(function(...) <W> <W> return <V> end)",
        "",
    ),
    "F": (";".join(table + name for table, names in OTHERS.items() for name in names.split()), ""),
    "M": (MATH.replace(" ", ";"), ""),
    "B": (BIT.replace(" ", ";"), ""),
    "V": ("nil; true; false; id; cjson.null; <N>; <N>; <I>; <S>; <S>; <T>; <T>; ' 0x1F '; '1e1'; object", ""),
    "N": (
        "<I>; 0.5; 2.5; (-1.5); 0.1; 255; 65; (-129); 2^31; (-2^31); (2^32 + 2); 2^53; (2^52 + 3); 2^63;"
        "(-2^63); 1.5e19; 1e20; 1e100; 1e308; 5e-324; 1e-5; 0.0001; 9.99999999999999e-5; 99999999999999.9;"
        "999999999999999; 1700000000123; 123456.789; math.huge; (-math.huge); tonumber('nan');"
        "tonumber('-0'); 1074",
        "",
    ),
    "I": ("0; 1; 1; 2; 3; 5; (-1); (-2); (-9); '2'; 1.9; 30", ""),
    "S": (
        r"''; 'a'; 'aab ab'; 'Hello, World 42'; 'f(a(b))[c]-^$'; 'a\0b'; '\255\200\t\v\r\n\"\\'; '#'; 12345;"
        "'%d%'; ('ab\\0'):rep(40)",
        "",
    ),
    "T": ("{}; {3, 1, 2}; {'b', 'a', 3}; {1, nil, 3}; {a = 'x'}; {{}, {}}; {[2] = 1}; {err = 'E x'}", ""),
    "P": ("<E>; <E>*; <E>+; <E>-; <E>?", "<P><P>; <P><P>; (<P>); ^<P>; <P>$; <E>"),
    "E": (
        r"a; b; .; .; %a; %A; %c; %d; %l; %p; %s; %S; %u; %w; %x; %z; %g; %.; %; [ab]; [^a]; [a-]; []]; [^]];"
        r"[%a-z]; [a-%]]; [%]%d]; [; ]; (; ); (); %1; %2; %0; %b(); %baa; %b; %f[%w]; %f[%z];"
        r"%f; ^; $; \0; \200",
        "",
    ),
    "R": (
        "''; '%0%1'; '%2'; '%-%%'; 'x%'; 1.5; id; type; {a = 1, b = false, [1] = 'one', H = {}}; object",
        "",
    ),
    "L": ("; ; 5; 12; .; .0; .3; 8.2; .15; .17; .40; 100", "-<L>; +<L>; #<L>; 0<L>; \\032<L>; <L>; <L>; <L>"),
    "O": ("c; d; i; o; u; x; X; e; E; f; g; G; q; s; a; F; ld", ""),
    "D": (r"0; 1; 19; 0x; f; .; e; p; -; +; \032; \v; \000; inf; nan; 99999999999", "<D><D>; 1<D>; <D>"),
    "J": (
        r'1; -0; 1.5e3; null; true; "a"; "\\u00e9\\n"; "\\ud83d\\ude00"; "\\ud83d"; "\\u0000";'
        'nul; ,; "; -; {}',
        '[<J>]; [<J>, <J>]; {"k": <J>}; {<J>: 1}; <J> <J>; <J>',
    ),
    "K": ("b; B; h; H; l; L; T; i; I3; i7; i9; f; d; s; c; c0; c2; x; >; !; !2; ?", ""),
    "Y": (r"\000; \001; \129; \146; \161; \192; \193; \195; \196; \202; \205; \207; \211; \255", "<Y><Y>"),
    "W": (
        "coroutine.yield(...); local a, b = pause(<V>) local c, d, e = {1}, 2, object.x pause(a, b, c, d, e);"
        "pause() local a = {'x'} local b = {a} collectgarbage() pause(b); for _ in pause do end; error(<V>);"
        "pause(pcall(pause)); pause(coroutine.resume(coroutine.running()));"
        "local me = coroutine.running() pause(coroutine.wrap(function() return coroutine.status(me) end)())",
        "",
    ),
}
START = """local function id(...) return ... end
local function show(...) local out = {}
  for i = 1, select('#', ...) do local it = select(i, ...) local kind = type(it)
    if kind == 'table' then local fields = {}
      for key, value in pairs(it) do
        fields[#fields + 1] = value ~= it and key ~= it and show(key, value) or '' end
      table.sort(fields) out[i] = '{' .. table.concat(fields, ', ') .. '}'
    elseif kind == 'number' then out[i] = it ~= it and 'nan' or string.format('%.17g', it)
    else out[i] = kind == 'string' and '"' .. it .. '"'
      or kind == 'boolean' and tostring(it) or kind end
  end return table.concat(out, ' ') end
local function all(...) local out = {} for a, b in ... do out[#out + 1] = {a, b} end return out end
local function after(change, t, ...) return t, change(t, ...) end
local function pause(...) local a, b = coroutine.yield(...) return a, b end
local function steps(work) local it, out = coroutine.create(work), {}
  for i = 1, 6 do out[i] = show(coroutine.resume(it, i, 'x')) end return out end
local object = setmetatable({}, {__index = function(_, key) return key == 'a' and 'A' or nil end,
  __concat = function(a) return type(a) == 'string' and a or nil end, __mod = function() return 7 end})
return {"""


def call(seed: int) -> str:
    return expand(random.Random(seed), "<C>", 2 + seed % 4, FORMS)


def script(calls: list[str]) -> str:
    """It returns the results or the error of each call."""
    return START + "".join(f"show(pcall(function() return id({it}) end)), " for it in calls) + "}"
