"""A real MinIO on this machine, and a proxy in front of it that makes faults."""

import contextlib
import http.client
import http.server
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.node import Connection
from harness.program import ROOT, wait_until
from harness.site import free_hosts

MINIO = shutil.which("minio", path=ROOT / ".deps/minio/bin") or shutil.which("minio")
KEY, SECRET = "weir-tests", "not/so+secret"


class _Forwarder(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "Bucket"

    def forward(self) -> None:
        bucket = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = bucket.draw_fault()
        time.sleep(bucket.delay_s)
        if fault == "busy":
            return self.answer(503, b"<Error><Code>SlowDown</Code></Error>")
        self.close_connection = fault in ("lose the request", "lose the answer")
        if fault == "lose the request":
            return
        if fault == "spoil the upload" and self.path.endswith(".span") and body:
            body = body[:20] + bytes([body[20] ^ 1]) + body[21:]
        with contextlib.closing(http.client.HTTPConnection(bucket.minio_address)) as minio:
            minio.request(self.command, self.path, body, dict(self.headers))
            answer = minio.getresponse()
            contents = answer.read()
        if not self.close_connection:
            self.answer(answer.status, contents, answer.getheaders())

    def answer(self, status: int, body: bytes, headers: Sequence[tuple[str, str]] = ()) -> None:
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() == "etag" or name.lower().startswith("x-amz-"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = forward


class Bucket(http.server.ThreadingHTTPServer):
    """Set `is_down`, `fault_share` and `delay_s` at any time."""

    FAULTS = ("busy", "lose the request", "lose the answer", "spoil the upload")
    request_queue_size = 256

    def __init__(self, folder: Path, minio_address: str):
        super().__init__(("127.0.0.1", 0), _Forwarder)
        self.folder, self.minio_address = folder, minio_address
        self.is_down, self.fault_share, self.delay_s = False, 0.0, 0.0
        self._chance = random.Random(1)
        (folder / "key").write_text(f"{KEY}\r\n{SECRET}\r\n")
        self.settings = {
            "office.cold": "s3://weir/history",
            "office.cold_endpoint": f"http://127.0.0.1:{self.server_port}",
            "office.cold_key_file": str(folder / "key"),
        }

    def draw_fault(self) -> str | None:
        if self.is_down:
            return "lose the request"
        return (
            self._chance.choice(self.FAULTS) if self._chance.random() < self.fault_share else None
        )

    def handle_error(self, *_: object) -> None:
        """A node that is killed hangs up."""

    def ask(self, method: str, query: str, body: str = "") -> str:
        """A request for the bucket itself. Give the parameters in order, each with its `=`."""
        command = ["curl", "-sSf", "--noproxy", "*", "-X", method, "-u", f"{KEY}:{SECRET}"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += ["-H", "Content-Type: text/xml", "--data-binary", body] if body else []
        url = f"http://{self.minio_address}/weir?{query}"
        return subprocess.run([*command, url], capture_output=True, text=True, check=True).stdout

    def spans(self) -> list[Path]:
        """MinIO keeps each object as a folder."""
        return sorted(self.folder.glob("data/weir/history/spans/*/*/*.span"))


@contextlib.contextmanager
def running_bucket(folder: Path) -> Iterator[Bucket]:
    (folder / "data/weir").mkdir(parents=True)
    address, console = free_hosts(2).split(",")
    environment = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "HOME": str(folder)}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
    command = [str(MINIO), "server", "--quiet", "--address", address, "--console-address", console]
    with (folder / "minio.log").open("wb") as log:
        minio = subprocess.Popen(
            [*command, folder / "data"], env=environment, stdout=log, stderr=log
        )
    try:
        wait_until(
            lambda: Connection(f"http://{address}", None)
            .request("GET", "/minio/health/cluster")
            .ok(),
            "MinIO",
        )
        with Bucket(folder, address) as bucket:
            threading.Thread(target=bucket.serve_forever, daemon=True).start()
            try:
                yield bucket
            finally:
                bucket.shutdown()
    finally:
        minio.kill()
        minio.wait()
