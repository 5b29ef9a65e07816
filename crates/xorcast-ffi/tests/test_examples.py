"""The examples that stream, against an origin that needs about 5 s for their clip."""

import os
import re
import subprocess
import sys
import time
import unittest
from pathlib import Path
from typing import ClassVar

from local_cluster import TIMEOUT_S, LocalCluster, start_cluster

EXAMPLES_DIRECTORY = Path(__file__).resolve().parent.parent / "examples"
FRAME_COUNT = 1500
PLAYER_COMMAND = "ffmpeg -nostdin -v error -xerror -i {url} -flush_packets 1 -f framecrc -".split()


class ExamplesTest(unittest.TestCase):
    cluster: ClassVar[LocalCluster]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(start_cluster(origin_mbit_s=5))
        source = f"-f lavfi -i testsrc2=s=160x90,noise=alls=30:allf=t -frames:v {FRAME_COUNT}"
        encode_command = f"ffmpeg -nostdin -v error {source} -preset ultrafast -b:v 400k goal.mp4"
        subprocess.run(encode_command.split(), cwd=cls.cluster.directory, check=True)
        cls.cluster.run_command("clip", "publish", "goal.mp4", "--title", "Opening goal")
        cls.cluster.run_command("phase", "live")
        # The origin polls the phase, which turns its cap on.
        time.sleep(1)

    def assert_plays_before_download_ends(self, command: list[str], phone_id: int) -> None:
        (self.cluster.directory / "phone.token").write_text(self.cluster.issue_token(phone_id), encoding="utf-8")
        arguments = ["cluster.toml", "phone.token", f"phone-{phone_id}", "goal", *PLAYER_COMMAND]
        environment = os.environ | {"no_proxy": "127.0.0.1"}
        output = subprocess.check_output(
            command + arguments, cwd=self.cluster.directory, env=environment, text=True, timeout=TIMEOUT_S
        )
        self.assertRegex(output, "^goal: Opening goal, video/mp4, [0-9]+ bytes\nplaying the original rendition\n")
        # The example and its player share stdout, so a frame's record can precede the example's newline.
        self.assertEqual(len(re.findall(", 0x[0-9a-f]{8}", output)), FRAME_COUNT)
        self.assertLess(output.index("\n0,"), output.index("\ndownloaded:"))

    def test_python_example_lists_the_catalog_and_streams(self) -> None:
        self.assert_plays_before_download_ends([sys.executable, "-B", str(EXAMPLES_DIRECTORY / "play_clip.py")], 1)

    @unittest.skipUnless("XORCAST_KOTLIN_CLASSPATH" in os.environ, "check-bindings found no Kotlin compiler")
    def test_kotlin_example_lists_the_catalog_and_streams(self) -> None:
        command = ["java", "-classpath", os.environ["XORCAST_KOTLIN_CLASSPATH"], "PlayClipKt"]
        self.assert_plays_before_download_ends(command, 2)
