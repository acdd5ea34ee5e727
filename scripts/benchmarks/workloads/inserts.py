"""Commits one SQLite insert after another. Usage: inserts.py JOURNAL_MODE SECONDS. Prints the count last."""

import sqlite3
import sys
import time

db = sqlite3.connect("inserts.db", isolation_level=None)
db.executescript(f"PRAGMA journal_mode = {sys.argv[1]}; CREATE TABLE t (id INTEGER PRIMARY KEY, body)")
count, began = 0, time.time()
print(began)
while time.time() - began < float(sys.argv[2]):
    db.execute("INSERT INTO t VALUES (NULL, randomblob(200))")
    count += 1
assert db.execute("SELECT count(*) FROM t").fetchone() == (count,)
print(count)
