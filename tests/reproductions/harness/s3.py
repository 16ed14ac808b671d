"""As much of S3 as Runnel uses, in memory and on loopback, with one bucket that is named `bucket`."""

import http.server
import os
import re
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable, Mapping

PORT = 9000
DAY = 86_400


class Bucket(http.server.ThreadingHTTPServer):
    """Serves from its creation on, and sets the variables that lead later child processes to it."""

    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", PORT), Request)
        self.objects: dict[str, bytes] = {}
        # When each object was written, by a clock that is `ahead` by so many seconds.
        self.dates: dict[str, float] = {}
        self.ahead = 0.0
        # While this is set, every request gets this status and body.
        self.failure: tuple[int, bytes] | None = None
        # This sees each request first. If it gives a true value, the bucket does nothing more.
        self.interfere: Callable[[Request], object] = lambda request: False
        threading.Thread(target=self.serve_forever, daemon=True).start()
        for name in [it for it in os.environ if it.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORT}",
            AWS_ACCESS_KEY_ID="key",
            AWS_SECRET_ACCESS_KEY="secret",
            NO_PROXY="*",
        )

    def packs(self) -> set[str]:
        """The keys of the packs of cold history."""
        return {key for key in list(self.objects) if key.endswith(".cold")}

    def prune_twice(
        self, cli: Callable[..., subprocess.CompletedProcess[str]], *options: str, days: int = 31
    ) -> subprocess.CompletedProcess[str]:
        """Prunes, which lists the garbage, and again so many days later by the bucket's dates. Gives the second result."""
        cli("cluster", "prune-bucket", *options)
        self.ahead += days * DAY
        return cli("cluster", "prune-bucket", *options)

    def handle_error(self, request: object, client_address: object) -> None:
        """Keeps quiet, since clients are killed and give up in the middle of requests."""


class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Bucket
    # Empty for a listing or a deletion.
    key: str
    query: dict[str, str]
    body: bytes

    def answer(self, status: int, body: bytes = b"", headers: Mapping[str, str] | None = None) -> bool:
        usual = {"Content-Length": str(len(body)), "ETag": '"1"', "Last-Modified": self.date_time_string()}
        self.send_response(status)
        for name, value in {**usual, **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)
        return True

    def handle_request(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        self.key = url.path.removeprefix("/bucket").lstrip("/")
        self.query = dict(urllib.parse.parse_qsl(url.query))
        length = int(self.headers["Content-Length"] or 0)
        self.body = self.rfile.read(length)
        if self.server.interfere(self) or len(self.body) < length:
            return
        if failure := self.server.failure:
            self.answer(*failure)
        elif self.command == "PUT":
            self.put_object()
        elif self.command == "POST":
            self.delete_objects()
        elif "list-type" in self.query:
            self.list_objects()
        else:
            self.get_object()

    do_GET = do_HEAD = do_PUT = do_POST = handle_request

    def put_object(self) -> None:
        self.server.dates[self.key] = time.time() + self.server.ahead
        if not self.headers["If-None-Match"]:
            self.server.objects[self.key] = self.body
            self.answer(200)
            return
        with CREATING:
            is_new = self.key not in self.server.objects
            self.server.objects.setdefault(self.key, self.body)
        self.answer(200 if is_new else 412)

    def delete_objects(self) -> None:
        keys = re.findall("<Key>(.*?)</Key>", self.body.decode())
        for key in keys:
            self.server.objects.pop(key, None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.answer(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def list_objects(self) -> None:
        prefix, entries = self.query.get("prefix", ""), set()
        for key, body in list(self.server.objects.items()):
            if not key.startswith(prefix):
                continue
            if "delimiter" in self.query and (end := key.find("/", len(prefix))) >= 0:
                entries.add(f"<CommonPrefixes><Prefix>{key[: end + 1]}</Prefix></CommonPrefixes>")
            else:
                date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.server.dates.get(key)))
                modified = f"<LastModified>{date}</LastModified>"
                entries.add(f"<Contents><Key>{key}</Key><Size>{len(body)}</Size>{modified}</Contents>")
        self.answer(200, f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>".encode())

    def get_object(self) -> None:
        if (body := self.server.objects.get(self.key)) is None:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif wanted := self.headers["Range"]:
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            given = f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
            self.answer(206 if first < len(body) else 416, body[first : last + 1], {"Content-Range": given})
        else:
            self.answer(200, body)

    def log_message(self, format: str, *args: object) -> None:
        pass


CREATING = threading.Lock()
