"""A webhook's receiver on loopback, which verifies the signatures of https://www.standardwebhooks.com."""

import base64
import hashlib
import hmac
import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


class Receiver:
    """Replies with `status` once `is_responsive` is set. `events` are those that it has accepted."""

    def __init__(self, name: str, **options: object):
        self.name, self.options = name, options
        self.status = 204
        self.attempts: list[dict] = []
        self.events: list[dict] = []
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self.secret = base64.b64encode(os.urandom(32)).decode()
        receiver = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body, status = self.rfile.read(int(self.headers["Content-Length"])), receiver.status
                signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
                digest = hmac.new(base64.b64decode(receiver.secret), signed, hashlib.sha256).digest()
                if self.headers["webhook-signature"] != "v1," + base64.b64encode(digest).decode():
                    status = 401
                is_accepted = status < 300 and receiver.is_responsive.is_set()
                receiver.attempts.append(json.loads(body))
                receiver.events += [json.loads(body)] * is_accepted
                receiver.is_responsive.wait()
                self.send_response(status if is_accepted or status >= 300 else 503)
                self.send_header("Location", receiver.url)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self._server.handle_error = lambda *_: None  # A sender can have timed out, or been killed.
        self.url = f"http://127.0.0.1:{self._server.server_port}/token-{os.urandom(8).hex()}"
        threading.Thread(target=self._server.serve_forever, args=[0.02], daemon=True).start()

    def list_subjects(self) -> set[tuple[str, str]]:
        return {(event["item"] or event["campaign"], event["status"]) for event in self.events}

    def close(self) -> None:
        self.is_responsive.set()
        self._server.shutdown()
        self._server.server_close()


def write_webhooks(directory: Path, *receivers: Receiver) -> None:
    tables = [
        {"name": item.name, "url": item.url, "secret": f"whsec_{item.secret}", **item.options}
        for item in receivers
    ]
    text = "".join(
        "[[webhooks]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        for table in tables
    )
    write_webhook_file(directory, text)


def write_webhook_file(directory: Path, text: str) -> Path:
    temporary = directory / "webhooks.tmp"
    temporary.touch(0o600)
    temporary.write_text(text)
    return temporary.replace(directory / "webhooks.toml")
