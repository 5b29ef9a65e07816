"""A cluster of real processes on loopback, started with the `xorcast` command."""

import os
import random
import re
import socket
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

EXECUTABLE = os.environ.get("XORCAST_EXECUTABLE", "xorcast")
NODES = [("coordinator", 0), ("coordinator", 1), ("coordinator", 2), ("origin", 0), ("radio", 0)]
PORT_COUNT = 12
TIMEOUT_S = 120


@dataclass(frozen=True)
class LocalCluster:
    directory: Path

    def run_command(self, *arguments: str) -> str:
        """Run a subcommand in the cluster's directory and return its standard output."""
        return subprocess.check_output([EXECUTABLE, *arguments], cwd=self.directory, text=True, timeout=TIMEOUT_S)

    def read_config(self) -> str:
        return (self.directory / "cluster.toml").read_text(encoding="utf-8")

    def publish_clip(self, clip_id: str, content: bytes) -> None:
        (self.directory / "clip").write_bytes(content)
        self.run_command("clip", "publish", "clip", "--id", clip_id)

    def issue_token(self, phone_id: int) -> str:
        return self.run_command("token", "issue", "phone", f"--phone-id={phone_id}")


def find_free_ports() -> int:
    """Return the first of PORT_COUNT consecutive free ports below the ephemeral range."""
    while True:
        first_port = random.randrange(10_000, 30_000)
        with suppress(OSError), ExitStack() as sockets:
            for port in range(first_port, first_port + PORT_COUNT):
                sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first_port


def wait_for_listener(address: str) -> None:
    host, port = address.split(":")
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(ConnectionRefusedError), socket.create_connection((host, int(port))):
            return
        time.sleep(0.05)
    raise TimeoutError(f"nothing listens on {address}")


@contextmanager
def start_cluster(origin_mbit_s: float = 10_000) -> Iterator[LocalCluster]:
    """Start a one-cell venue. Operator commands retry until it has a leader."""
    with ExitStack() as stack:
        cluster = LocalCluster(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        options = ["--cells=1", "--origins=127.0.0.1", "--typical-clip-bytes=3000000"]
        cluster.run_command("init", f"--first-port={find_free_ports()}", *options)
        config_text = re.sub("(?m)^origin_mbit_s = .*", f"origin_mbit_s = {origin_mbit_s:.1f}", cluster.read_config())
        (cluster.directory / "cluster.toml").write_text(config_text, encoding="utf-8")
        for kind, index in NODES:
            command = [EXECUTABLE, kind, f"--index={index}", "--log=error"]
            stack.callback(stack.enter_context(subprocess.Popen(command, cwd=cluster.directory)).kill)
        config = tomllib.loads(cluster.read_config())
        wait_for_listener(config["origins"][0]["http_address"])
        yield cluster
