"""A Flask application that keeps its sessions with Flask-Session."""

import importlib
import os

import flask
import redis

client = redis.Redis.from_url(os.environ["REDIS_URL"])
app = flask.Flask(__name__)
app.config.update(SESSION_TYPE="redis", SESSION_REDIS=client, PERMANENT_SESSION_LIFETIME=1000)
# Flask-Session ships no types.
importlib.import_module("flask_session").Session(app)


@app.get("/visit")
def visit() -> str:
    flask.session["visits"] = flask.session.get("visits", 0) + 1
    return str(flask.session["visits"])


@app.get("/hoard")
def hoard() -> str:
    flask.session["hoard"] = "x" * (2 << 20)
    return "stored"


@app.get("/leave")
def leave() -> str:
    flask.session.clear()
    return ""


browser = app.test_client()
assert [browser.get("/visit").text for _ in range(3)] == ["1", "2", "3"]
(key,) = client.scan_iter()
assert client.ttl(key) in range(900, 1001)
assert browser.get("/hoard").status_code == 500
browser.get("/leave")
assert client.dbsize() == 0 and browser.get("/visit").text == "1"
print("done")
