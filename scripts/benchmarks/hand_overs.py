"""Times blocking pops and messages, from one client to another."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from commands import rate
from local_fleet import LEDGER_RTT_MS, Figures, Options
from raw import encode
from records import REQUESTS_PER_SECOND, Server, fresh_keelbox, fresh_server

PAIRS = {
    "BLPOP list 0": "RPUSH list item",
    "BZPOPMIN zset 0": "ZADD zset 1 item",
    "XREADGROUP GROUP group me BLOCK 0 STREAMS stream >": "XADD stream * f item",
    "SUBSCRIBE news": "PUBLISH news item",
}
TURNS = 30


def waits(server: Server) -> Figures:
    giver = server.connect()
    giver.call("XGROUP", "CREATE", "stream", "group", 0, "MKSTREAM")

    def median(taking: str, giving: str) -> float:
        taker, times = server.connect(), []
        for _ in range(TURNS):
            taker.send(encode(*taking.split()))
            if taking.startswith("SUBSCRIBE"):
                taker.reply()
            time.sleep(0.05)
            start = time.perf_counter()
            giver.send(encode(*giving.split()))
            assert b"item" in taker.reply()
            times.append(time.perf_counter() - start)
            giver.reply()
        return statistics.median(times) * 1e3

    return {taking.split()[0]: median(taking, giving) for taking, giving in PAIRS.items()}


def hand_overs(options: Options) -> Figures:
    requests = options.seconds * REQUESTS_PER_SECOND // 20
    with fresh_server(options) as server, ThreadPoolExecutor() as pool:
        figures = {f"{name}, ms": it for name, it in waits(server).items()}
        popped = pool.submit(rate, server, "BLPOP jobs 0", requests)
        # valkey-benchmark may send a little more than it is asked to.
        rate(server, "RPUSH jobs VALUE", requests + 2000)
        figures["BLPOP beside RPUSH/s"] = popped.result()
        figures["PUBLISH/s"] = rate(server, "PUBLISH nobody VALUE", requests)
    if not options.peer:
        with fresh_keelbox(options, rtt_ms=LEDGER_RTT_MS) as server:
            figures |= {f"{name}, far, ms": it for name, it in waits(server).items()}
    return figures
