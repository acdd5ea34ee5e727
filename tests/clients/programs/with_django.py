"""Django's cache and sessions, through its own Redis backend and through django-redis."""

import importlib
import os
import time

import pytest
import redis

# Django ships no types.
django, conf = (importlib.import_module(name) for name in ("django", "django.conf"))
URL = os.environ["REDIS_URL"]
conf.settings.configure(
    SECRET_KEY="only for this test",
    USE_TZ=True,
    CACHES={
        "default": {"BACKEND": "django.core.cache.backends.redis.RedisCache", "LOCATION": URL},
        "other": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": URL},
    },
)
django.setup()
caches = importlib.import_module("django.core.cache").caches

for cache in (caches["default"], caches["other"]):
    cache.set("a", {"x": [1, 2]})
    assert cache.get("a") == {"x": [1, 2]} and cache.has_key("a")
    assert not cache.add("a", 1) and cache.add("count", 1, timeout=None)
    assert (cache.incr("count", 4), cache.decr("count")) == (5, 4)
    cache.set_many({"b": 2, "c": 3}, timeout=60)
    assert cache.get_many(["b", "c", "d"]) == {"b": 2, "c": 3}
    assert cache.get_or_set("d", lambda: 4) == 4 and cache.incr_version("d") == 2
    assert cache.touch("b", 1) and cache.touch("c", None) and not cache.touch("missing")
    time.sleep(1.2)
    assert (cache.get("b"), cache.get("c")) == (None, 3)
    assert cache.delete("c") and not cache.delete("c")
    with pytest.raises(redis.ResponseError, match="over its limit"):
        cache.set("refused", bytes(2 << 20))
    cache.clear()
    assert cache.get("a") is None

store = importlib.import_module("django.contrib.sessions.backends.cache").SessionStore
session = store()
session["user"] = 7
session.save()
old_key = session.session_key
assert store(old_key)["user"] == 7
session.cycle_key()
assert "user" not in store(old_key) and store(session.session_key)["user"] == 7
session.set_expiry(1)
session.save()
time.sleep(1.2)
assert "user" not in store(session.session_key)
print("done")
