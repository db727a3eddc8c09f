"""Runs SeaweedFS as an S3 server on loopback. `make test` installs it with micromamba."""

import json
import subprocess
import urllib.request
from contextlib import suppress
from pathlib import Path

from harness.concurrency import wait_until
from harness.ports import release_port, reserve_ports
from harness.programs import REPOSITORY_ROOT

WEED_BINARY = REPOSITORY_ROOT / "build/seaweedfs/bin/weed"
BUCKET_NAME = "backups"
ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test/secret+key"
SERVICE_NAMES = ("s3", "master", "volume", "filer")


class S3Server:
    """Has the bucket BUCKET_NAME, and verifies the signature of each request."""

    def __init__(self, directory: Path):
        self.directory = directory
        self.ports = reserve_ports(2 * len(SERVICE_NAMES))
        self.filer_url = f"http://127.0.0.1:{self.ports[6]}/buckets/{BUCKET_NAME}/"
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        credentials = {"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}
        (directory / "identities.json").write_text(json.dumps({"identities": [
            {"name": "test", "credentials": [credentials], "actions": ["Admin"]}]}))
        flags = [f"-{name}.port{suffix}={self.ports[2 * index + offset]}"
                 for index, name in enumerate(SERVICE_NAMES)
                 for offset, suffix in enumerate(("", ".grpc"))]
        with (directory / "weed.log").open("w") as log_file:
            self.process = subprocess.Popen(
                [WEED_BINARY, "server", "-s3", "-s3.config=identities.json", "-dir=.",
                 "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.volumeSizeLimitMB=256",
                 "-master.telemetry=false", "-master.raftHashicorp", "-s3.port.iceberg=0",
                 "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
                 "-s3.localSocket=s3.sock", *flags],
                cwd=directory, stdout=log_file, stderr=log_file)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            assert self.process.poll() is None, (self.directory / "weed.log").read_text()[-2000:]
            with suppress(OSError):
                self.write_object("readiness/probe", b"x")
                return bool(self.opener.open(f"{self.get_endpoint()}/healthz").status == 200)
            return False

        wait_until(is_ready)

    def stop_server(self) -> None:
        self.process.kill()
        self.process.wait()
        for port in self.ports:
            release_port(port)

    def get_endpoint(self) -> str:
        return f"http://127.0.0.1:{self.ports[0]}"

    def get_variables(self) -> dict[str, str]:
        return {"AWS_ENDPOINT_URL_S3": self.get_endpoint(), "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
                "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY, "AWS_SESSION_TOKEN": "",
                "no_proxy": "127.0.0.1"}

    def write_object(self, key: str, contents: bytes) -> None:
        """Uses SeaweedFS's own interface, which needs no signature."""
        self.opener.open(urllib.request.Request(self.filer_url + key, contents, method="PUT"))
