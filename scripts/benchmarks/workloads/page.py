"""A Django page that makes six Redis calls and five queries in turn, and gives its visit's number."""

import importlib
import os
from typing import Any

import redis

# Django has no type annotations.
conf, db, http, urls, wsgi = (
    importlib.import_module(f"django.{name}") for name in ["conf", "db", "http", "urls", "core.wsgi"]
)
DATABASE = {"ENGINE": "django.db.backends.postgresql", "NAME": "postgres", "USER": "postgres"}
DATABASE |= {"HOST": "127.0.0.1", "PORT": os.environ["PGPORT"]}
conf.settings.configure(
    ROOT_URLCONF=__name__, ALLOWED_HOSTS=["*"], DATABASES={"default": {**DATABASE, "CONN_MAX_AGE": None}}
)
cache = redis.Redis(port=int(os.environ["REDIS_PORT"]))


def page(request: Any, user: int) -> Any:
    cache.get(f"session:{user}")
    cache.set(f"session:{user}", "x" * 200, ex=3600)
    cache.incr(f"rate:{user}")
    cache.expire(f"rate:{user}", 60)
    cache.hgetall("settings")
    with db.connection.cursor() as cursor:
        item = user
        for _ in range(4):
            cursor.execute("SELECT next FROM items WHERE id = %s", [item % 1000])
            [item] = cursor.fetchone()
        cursor.execute("UPDATE visits SET count = count + 1 RETURNING count")
        [visit] = cursor.fetchone()
    cache.lpush("visits", visit)
    return http.HttpResponse(str(visit))


urlpatterns = [urls.path("<int:user>", page)]
application = wsgi.get_wsgi_application()
