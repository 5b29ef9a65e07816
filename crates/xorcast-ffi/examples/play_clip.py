"""Lists the catalog, and gives a player one clip while it arrives.

python3 play_clip.py cluster.toml phone.token phone-data opening-goal ffplay -autoexit {url}
"""

import argparse
import asyncio
from datetime import timedelta
from pathlib import Path

import xorcast

QUOTA_BYTES = 1_500_000_000
CATALOG_TIMEOUT = timedelta(seconds=10)


async def play_clip(phone: xorcast.Phone, clip_id: str, player_command: list[str]) -> int:
    """Return the player's exit status."""
    stream = await phone.open_stream(clip_id, allows_low_rendition=True)
    try:
        print(f"playing the {stream.get_rendition().name.lower()} rendition", flush=True)
        player = await asyncio.create_subprocess_exec(
            *(argument.replace("{url}", stream.get_url()) for argument in player_command)
        )
        print(f"downloaded: {(await stream.wait_for_clip()).get_source_bytes()}", flush=True)
        return await player.wait()
    finally:
        stream.release()


async def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path", type=Path)
    parser.add_argument("token_path", type=Path)
    parser.add_argument("data_directory")
    parser.add_argument("clip_id")
    parser.add_argument("player_command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    options = xorcast.PhoneOptions(
        cluster_config=arguments.config_path.read_text(encoding="utf-8"),
        token=arguments.token_path.read_text(encoding="utf-8"),
        data_directory=arguments.data_directory,
        ticket_cell=0,
        quota_bytes=QUOTA_BYTES,
        radio=xorcast.Radio.BUS(),
    )
    phone = await xorcast.Phone.start(options)
    try:
        catalog = phone.get_catalog()
        await catalog.wait_until_synchronized(CATALOG_TIMEOUT)
        for clip in catalog.list_clips():
            print(f"{clip.clip_id}: {clip.title or 'no title'}, {clip.media_type}, {clip.size_bytes} bytes")
        return await play_clip(phone, arguments.clip_id, arguments.player_command or ["ffplay", "-autoexit", "{url}"])
    finally:
        await phone.stop()


if __name__ == "__main__":
    raise SystemExit(asyncio.run(main()))
