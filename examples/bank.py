"""An ordinary web application on SQLite. Nothing in it knows of Keelbox.

keelbox run ... --publish 127.0.0.1:8443=8080 -- python3 "$PWD/examples/bank.py"
curl -d 25 127.0.0.1:8443/alice    # adds to a balance, and prints it
curl 127.0.0.1:8443/alice
"""

import sqlite3
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

DEPOSIT = "INSERT INTO accounts VALUES (?, ?) ON CONFLICT DO UPDATE SET balance = balance + excluded.balance"

database = sqlite3.connect("bank.db", check_same_thread=False)
database.execute("CREATE TABLE IF NOT EXISTS accounts (name TEXT PRIMARY KEY, balance INTEGER)")
one_at_a_time = threading.Lock()


class Bank(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        self.answer(deposit=0)

    def do_POST(self) -> None:
        amount = self.rfile.read(int(self.headers.get("Content-Length", 0))).strip()
        if amount.isdigit() and len(amount) < 10:
            self.answer(int(amount))
        else:
            self.send_error(400, "Send a whole amount of up to nine digits")

    def answer(self, deposit: int) -> None:
        with one_at_a_time, database:
            if deposit:
                database.execute(DEPOSIT, [self.path, deposit])
            row = database.execute("SELECT balance FROM accounts WHERE name = ?", [self.path]).fetchone()
        body = f"{row[0] if row else 0}\n".encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


Server(("127.0.0.1", 8080), Bank).serve_forever()
