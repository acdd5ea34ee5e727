"""Adds to a balance exactly once, however often the request is repeated: deposit.py ID AMOUNT"""

import os
import sys
import time
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

client: Any = redis.Redis(
    host=os.environ["KEELBOX_HOST"],
    port=int(os.environ["KEELBOX_PORT"]),
    username=os.environ["KEELBOX_TENANT"],
    password=os.environ["KEELBOX_SECRET"],
    ssl=True,
    ssl_ca_certs=os.environ["KEELBOX_CA"],
    decode_responses=True,
    retry=Retry(NoBackoff(), 0),
)


def deposit(deposit_id: str | int, amount: int) -> int:
    """The account holds the balance and the last deposit's id. Each earlier id has a key of its own."""
    while True:
        old, is_paid = client.mget("account", f"paid:{deposit_id}")
        balance, _, last_id = (old or "0").partition(" ")
        if is_paid or last_id == str(deposit_id):
            return int(balance)
        if last_id:
            client.set(f"paid:{last_id}", 1)
        if client.set("account", f"{int(balance) + amount} {deposit_id}", ifeq=old, nx=old is None):
            return int(balance) + amount


def is_passing(error: redis.RedisError) -> bool:
    lost = isinstance(error, redis.ConnectionError | redis.TimeoutError | redis.exceptions.TryAgainError)
    denied = isinstance(error, redis.AuthenticationError)
    return (lost and not denied) or str(error).startswith(("TRYAGAIN", "FENCED", "UNKNOWN"))


for attempts_left in reversed(range(30)):
    try:
        print(deposit(sys.argv[1], int(sys.argv[2])))
        break
    except redis.RedisError as error:
        if not (attempts_left and is_passing(error)):
            raise
        client.connection_pool.disconnect()
        time.sleep(0.5)
