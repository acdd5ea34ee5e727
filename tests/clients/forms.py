"""Random commands on lists, sets, sorted sets and streams, filled in from forms.

In a form, `<name>` is a word drawn from WORDS, `a|b` is either, `[...]` may be left out, and `{...}` is
repeated. Nothing here lets a server choose, so two servers must give the same replies.
"""

import random
import re
from collections.abc import Callable

from raw import Word

LONG = "a start that is longer than what a tree keeps of a member: "


def member(rng: random.Random, spread: int) -> str:
    number = rng.randrange(spread)
    return [f"m{number}", f"{number}", f"{LONG}{number}" + "." * (number % 7 * 9), "\r\n" * (number % 3)][
        min(number % 10 // 3, 3)
    ]


def stream_id(rng: random.Random, spread: int) -> str:
    return f"{rng.randrange(spread)}" + rng.choice(["", "-0", "-1", "-2"])


# `spread` is about how many different ones there are.
WORDS: dict[str, Callable[[random.Random, int], Word]] = {
    "key": lambda rng, _: rng.choice(["a"] * 30 + ["b"] * 10 + ["c"] * 3 + ["text", "plain"]),
    "member": member,
    "index": lambda rng, spread: rng.choice([0, 1, -1, -2, 2**30, rng.randint(-spread, spread)]),
    "place": lambda rng, spread: rng.randint(-spread, spread),
    "count": lambda rng, _: rng.choice([0, 1, 1, 2, 2, 3, 5, -1, 40]),
    "score": lambda rng, spread: rng.choice(
        f"1 1 1 {rng.randint(1, spread)} {rng.randint(-spread, spread) / 4 + 0.125} inf -inf 1e9".split()
    ),
    "edge": lambda rng, spread: rng.choice(["", "("]) + str(WORDS["score"](rng, spread)),
    "lex": lambda rng, spread: rng.choice(["-", "+", *(sign + member(rng, spread) for sign in "[[((")]),
    "id": stream_id,
    "new": lambda rng, spread: f"{rng.randrange(spread)}-*",
    "from": lambda rng, spread: rng.choice(["-", "-", stream_id(rng, spread), "(" + stream_id(rng, spread)]),
    "to": lambda rng, spread: rng.choice(["+", "+", stream_id(rng, spread), "(" + stream_id(rng, spread)]),
    "group": lambda rng, _: rng.choice("ggggh"),
    "consumer": lambda rng, _: rng.choice(["", "x", "yy"]),
}
# What a slip of the hand puts in.
STRAYS = "x 0 -1 1.5 nan 1e999 -9223372036854775808 COUNT LIMIT WITHSCORES".split()

EVERY_KIND = """
DEL|EXISTS|TYPE|PERSIST|GET|HLEN|LLEN|SCARD|ZCARD|XLEN <key>
COPY a|b|c c|b [REPLACE]
RENAME c|b a|c
PEXPIREAT a|b|c 4000000000000
PEXPIRETIME <key>
"""
FORMS = {
    "list": """
LPUSH|RPUSH <key> {<member>}
LPUSH|RPUSH <key> {<member>}
LPUSH|RPUSH|LPUSHX|RPUSHX <key> <member>
LPOP|RPOP <key> [<count>]
LMPOP 2 <key> <key> LEFT|right [COUNT <count>]
LMOVE <key> <key> LEFT|RIGHT LEFT|RIGHT
RPOPLPUSH <key> <key>
LRANGE <key> <index> <index>
LRANGE <key> 0 -1
LINDEX <key> <index>
LPOS <key> <member> [RANK <count>] [COUNT <count>] [MAXLEN <count>]
LSET <key> <index> <member>
LINSERT <key> BEFORE|after <member> <member>
LREM <key> <count>|-2 <member>
LTRIM <key> 0|1|<index> -1|-2|<index>
SORT|SORT_RO <key> ALPHA [DESC] [LIMIT 0|1|2|40 <count>] [GET #] [GET w*] [GET h*->f] [STORE c]
SORT <key> [BY w*|h*->f] [DESC] [LIMIT 0|1|2|40 <count>]
SORT a|b BY nothing [DESC] [LIMIT <count> <count>]
MSET wm0 <place> wm1 <place> w3 <place>
HSET hm1|h4 f <place>
""",
    "set": """
SADD <key> {<member>}
SADD|SREM|SMISMEMBER <key> {<member>}
SADD|SREM|SISMEMBER <key> <member>
SMEMBERS|SCARD <key>
SMOVE <key> <key> <member>
SUNION|SINTER|SDIFF <key> [<key>] [<key>]
SUNIONSTORE|SINTERSTORE|SDIFFSTORE b|c <key> [<key>] [<key>]
SINTERCARD 2 <key> <key> [LIMIT <count>]
SRANDMEMBER <key> 0|100000
SPOP c 0|100000
""",
    "zset": """
ZADD <key> {<score> <member>}
ZADD <key> [NX|XX] [GT|LT] [CH] {<score> <member>}
ZADD <key> [NX|XX] [GT|LT] INCR <score> <member>
ZINCRBY <key> <score> <member>
ZREM|ZMSCORE <key> {<member>}
ZSCORE|ZREM <key> <member>
ZRANK|ZREVRANK <key> <member> [WITHSCORE]
ZPOPMIN|ZPOPMAX <key> [<count>]
ZMPOP 2 <key> <key> MIN|max [COUNT <count>]
ZRANGE|ZREVRANGE <key> <index> <index> [WITHSCORES]
ZRANGE <key> 0 -1 [REV] WITHSCORES
ZRANGE <key> <edge> <edge> BYSCORE [REV] [LIMIT 0|1|2|40 <count>] [WITHSCORES]
ZRANGEBYSCORE|ZREVRANGEBYSCORE <key> <edge> <edge> [WITHSCORES] [LIMIT 0|1|2|40 <count>]
ZRANGESTORE b|c <key> <index> <index> [REV]
ZCOUNT|ZCOUNT|ZCOUNT|ZREMRANGEBYSCORE <key> <edge> <edge>
ZREMRANGEBYRANK <key> <place> <place>
ZUNION|ZINTER 2 <key> <key> [WEIGHTS 2|0.5 1|3] [AGGREGATE SUM|MIN|max] [WITHSCORES]
ZDIFF 2 <key> <key> [WITHSCORES]
ZUNIONSTORE|ZINTERSTORE|ZDIFFSTORE b|c 2 <key> <key>
ZINTERCARD 2 <key> <key> [LIMIT <count>]
""",
    "lex": """
ZADD <key> {7 <member>}
ZADD <key> {7 <member>}
ZREM <key> {<member>}
ZRANGEBYLEX|ZREVRANGEBYLEX <key> <lex> <lex> [LIMIT 0|1|2|40 <count>]
ZRANGE <key> <lex> <lex> BYLEX [REV]
ZRANGESTORE b|c <key> <lex> <lex> BYLEX
ZLEXCOUNT|ZLEXCOUNT|ZLEXCOUNT|ZREMRANGEBYLEX <key> <lex> <lex>
ZRANK <key> <member>
""",
    "stream": """
XADD <key> <new> f <member>
XADD <key> <new> f <member>
XADD <key> <new> f <member>
XADD <key> [NOMKSTREAM] <id>|<new> {f <member>}
XADD <key> MAXLEN [=] <count>|5|40 <new> f v
XRANGE <key> <from> <to> [COUNT <count>]
XREVRANGE <key> <to> <from> [COUNT <count>]
XDEL <key> {<id>}
XTRIM <key> MAXLEN|MINID [=] <count>
XSETID <key> <id> [ENTRIESADDED <count>|900] [MAXDELETEDID <id>]
XREAD [COUNT <count>] STREAMS <key> <key> <id>|$|+ <id>
XGROUP CREATE <key> <group> 0|$|<id> [MKSTREAM] [ENTRIESREAD <count>]
XGROUP SETID <key> <group> 0|$|<id>
XGROUP DESTROY <key> h
XGROUP CREATECONSUMER|DELCONSUMER <key> <group> <consumer>
XREADGROUP GROUP <group> <consumer> [COUNT <count>] STREAMS <key> >|>|0|<id>
XREADGROUP GROUP <group> <consumer> [COUNT <count>] [NOACK] STREAMS <key> <key> > >|0
XACK <key> <group> {<id>}
XPENDING <key> <group>
XPENDING <key> <group> [IDLE 0|0|9000000] <from> <to> <count> [<consumer>]
XCLAIM <key> <group> <consumer> 0|0|9000000 {<id>} [RETRYCOUNT <count>] [FORCE] [JUSTID] [LASTID <id>]
XCLAIM <key> <group> <consumer> 0 {<id>} IDLE 90000000
XAUTOCLAIM <key> <group> <consumer> 0|0|9000000 <from> [COUNT <count>] [JUSTID]
XINFO GROUPS|STREAM <key>
XINFO STREAM <key> FULL [COUNT <count>]
XINFO CONSUMERS <key> <group>
""",
}
# A slip in these could leave the choice to the server, or mix the scores of a set that is read by member.
NEVER_SLIP = {"lex": ["ZADD"], "set": ["SPOP", "SRANDMEMBER"]}


def fill(rng: random.Random, form: str, spread: int) -> list[Word]:
    form = re.sub(r"\[(.*?)\]", lambda part: rng.choice([part[1], ""]), form)
    form = re.sub(r"{(.*?)}", lambda part: f"{part[1]} " * rng.choice([1, 3, 1 + spread // 8]), form)
    words = [rng.choice(word.split("|")) for word in form.split()]
    return [WORDS[word[1:-1]](rng, spread) if word[0] == "<" else word for word in words]


def command(rng: random.Random, kind: str, spread: int) -> tuple[Word, ...]:
    if rng.random() < 0.05:
        return tuple(fill(rng, rng.choice(EVERY_KIND.strip().splitlines()), spread))
    words = fill(rng, rng.choice(FORMS[kind].strip().splitlines()), spread)
    if rng.random() < 0.1 and words[0] not in NEVER_SLIP.get(kind, []):
        words[-1:] = rng.choice([[], [rng.choice(STRAYS)], [words[-1], rng.choice(STRAYS)]])
    return tuple(words)
