"""Runs the `fetch_clip` example against a cluster, and compares its output with the published clip.

Usage: check_fetch.py COMMAND...
"""

import json
import random
import subprocess
import sys
import time

from local_cluster import TIMEOUT_S, start_cluster

CONTENT = random.Random(1).randbytes(3_000_000)


def check_fetch(command: list[str]) -> None:
    with start_cluster() as cluster:
        cluster.publish_clip("goal", CONTENT)
        deadline = time.monotonic() + TIMEOUT_S
        while json.loads(cluster.run_command("clip", "list", "--json"))[0]["stored_fraction"] == 0:
            if time.monotonic() > deadline:
                sys.exit("the clip has no allocation")
            time.sleep(0.2)
        # The quota holds a part of the clip, so the phone verifies a fill, fetches the rest, and decodes.
        arguments = ["cluster.toml", cluster.issue_token(1).strip(), "phone", "1000000", "goal", "output"]
        output = subprocess.check_output([*command, *arguments], cwd=cluster.directory, timeout=TIMEOUT_S)
        cache_bytes, origin_bytes = map(int, output.split())
        if min(cache_bytes, origin_bytes) == 0:
            sys.exit(f"{cache_bytes} bytes came from the cache and {origin_bytes} from the origin; expected both")
        if (cluster.directory / "output").read_bytes() != CONTENT:
            sys.exit("the fetched clip differs from the published one")


if __name__ == "__main__":
    check_fetch(sys.argv[1:])
