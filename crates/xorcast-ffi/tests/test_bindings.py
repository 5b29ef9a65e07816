"""The generated bindings against a running cluster. `check-bindings` runs this."""

import asyncio
import fcntl
import itertools
import os
import random
import subprocess
import threading
import time
import unittest
import urllib.request
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import Any, ClassVar
from unittest import mock

import xorcast
from local_cluster import TIMEOUT_S, LocalCluster, start_cluster

CLIP_ID = "goals/第1 <b>"
CONTENT = random.Random(1).randbytes(3_000_000)
QUOTA_BYTES = 4_000_000
RETRY_TIMEOUT = timedelta(seconds=TIMEOUT_S)
PHONE_IDS = itertools.count(1)
# The generated module attaches the variants at run time.
PhoneError: Any = xorcast.PhoneError


async def wait_for_status(phone: xorcast.Phone, predicate: Callable[[xorcast.Status], bool]) -> xorcast.Status:
    status = phone.get_status()
    async with asyncio.timeout(TIMEOUT_S):
        while not predicate(status):
            status = await phone.wait_for_status_change(status)
    return status


class BindingsTest(unittest.IsolatedAsyncioTestCase):
    cluster: ClassVar[LocalCluster]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(start_cluster())
        cls.cluster.publish_clip(CLIP_ID, CONTENT)

    def build_options(self) -> xorcast.PhoneOptions:
        phone_id = next(PHONE_IDS)
        return xorcast.PhoneOptions(
            cluster_config=self.cluster.read_config(),
            token=self.cluster.issue_token(phone_id),
            data_directory=str(self.cluster.directory / f"phone-{phone_id}"),
            ticket_cell=0,
            quota_bytes=QUOTA_BYTES,
            radio=xorcast.Radio.BUS(),
        )

    async def start_phone(self, options: xorcast.PhoneOptions) -> xorcast.Phone:
        phone = await xorcast.Phone.start(options)
        self.addAsyncCleanup(phone.stop)
        await wait_for_status(phone, lambda status: status.connected_replica_count == 3 and status.radio_cell == 0)
        return phone

    async def start_sharer(self, upload_budget_bytes: int | None) -> xorcast.Phone:
        phone = await self.start_phone(self.build_options())
        phone.set_fill_allowed(True)
        await wait_for_status(phone, lambda status: status.fill.is_complete and status.fill.stored_bytes > 0)
        limits = xorcast.SharingLimits(min_battery_percent=0, upload_budget_bytes=upload_budget_bytes)
        await phone.set_sharing_limits(limits)
        await phone.set_consent(True)
        return phone

    async def test_no_library_thread_is_in_a_callback_after_stop(self) -> None:
        """Such a thread aborts the process if the interpreter exits."""
        phone = await self.start_phone(self.build_options())
        loop = asyncio.get_running_loop()
        schedule_callback = loop.call_soon_threadsafe
        calling_threads: set[int] = set()

        def schedule_and_sleep(callback: Callable[..., object], *arguments: object) -> None:
            calling_threads.add(threading.get_ident())
            schedule_callback(callback, *arguments)
            if threading.current_thread() is not threading.main_thread():
                time.sleep(0.3)
            calling_threads.remove(threading.get_ident())

        with mock.patch.object(loop, "call_soon_threadsafe", schedule_and_sleep):
            await phone.stop()
        self.assertEqual(calling_threads, set())

    async def test_every_stop_waits_until_the_directory_is_released(self) -> None:
        """journal/bugs/second-stop-returns-early.md"""
        options = self.build_options()
        for _ in range(10):
            phone = await xorcast.Phone.start(options)
            first_stop = asyncio.create_task(phone.stop())
            await asyncio.sleep(0)
            await phone.stop()
            with (Path(options.data_directory) / "settings").open() as settings_file:
                fcntl.flock(settings_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            await first_stop

    async def test_clip_arrives_from_a_peer(self) -> None:
        await self.start_sharer(upload_budget_bytes=None)
        request = (await self.start_phone(self.build_options())).request_clip(CLIP_ID)
        self.assertEqual(request.get_progress(), 0)
        self.assertEqual((await request.wait_for_acceptance()).size_bytes, len(CONTENT))
        clip = await request.wait_for_clip()
        self.assertEqual(request.get_progress(), 1)
        self.assertGreater(clip.get_source_bytes().plain, 0)
        self.assertEqual(clip.read_bytes(len(CONTENT) - 10, 100), CONTENT[-10:])
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(clip.get_url()) as response:
            self.assertEqual(response.read(), CONTENT)

    async def test_catalog_reports_a_change_and_ends_with_the_phone(self) -> None:
        phone = await self.start_phone(self.build_options())
        catalog = phone.get_catalog()
        self.assertTrue(await catalog.wait_until_synchronized(RETRY_TIMEOUT))
        events = catalog.subscribe()
        self.cluster.run_command("clip", "update", CLIP_ID, "--title=1:0")
        event: Any = await events.wait_for_event()
        self.assertTrue(event.is_updated())
        self.assertEqual((event.clip.title, event.clip.size_bytes), ("1:0", len(CONTENT)))
        self.assertIsNone(await catalog.get_poster(CLIP_ID))
        await phone.stop()
        self.assertIsNone(await events.wait_for_event())

    async def test_stream_is_readable_until_it_is_released(self) -> None:
        phone = await self.start_phone(self.build_options())
        stream = await phone.open_stream(CLIP_ID, allows_low_rendition=True)
        self.assertEqual(stream.get_rendition(), xorcast.Rendition.ORIGINAL)
        stream.seek_to(timedelta(seconds=1))
        phone.prefetch_clip(CLIP_ID)
        self.assertEqual(await stream.read_bytes(1000, 10), CONTENT[1000:1010])
        stream.release()
        with self.assertRaises(PhoneError.Cancelled):
            stream.get_url()
        with self.assertRaisesRegex(PhoneError.InvalidOptions, "expected SCHEME://HOST"):
            phone.allow_web_origin("*")

    async def test_play_is_readable_after_a_pause_and_a_jump(self) -> None:
        phone = await self.start_phone(self.build_options())
        stream = await phone.play_clip(CLIP_ID, allows_low_rendition=True)
        stream.pause()
        await stream.resume(timedelta(seconds=1))
        stream.seek_to(timedelta(seconds=2))
        await stream.wait_for_booking()
        self.assertEqual(await stream.read_bytes(1000, 10), CONTENT[1000:1010])
        with self.assertRaises(PhoneError.Refused):
            await phone.play_clip("unknown", allows_low_rendition=True)

    async def test_offline_play_reports_its_confirmation_or_why_it_is_refused(self) -> None:
        phone = await self.start_phone(self.build_options())
        stream = await phone.play_offline_clip(CLIP_ID, allows_low_rendition=False)
        self.assertEqual((await stream.wait_for_clip()).read_bytes(0, len(CONTENT)), CONTENT)
        confirmation = stream.get_confirmation()
        assert confirmation is not None
        self.assertAlmostEqual(confirmation.confirmed_at_unix_s + confirmation.age_s, time.time(), delta=TIMEOUT_S)
        self.assertIsNone((await phone.play_clip(CLIP_ID, allows_low_rendition=False)).get_confirmation())

        options = self.build_options()
        options.cluster_config = "max_offline_age_s = 0\n" + options.cluster_config
        with self.assertRaises(PhoneError.NotPlayableOffline) as refusal:
            await (await self.start_phone(options)).play_offline_clip(CLIP_ID, allows_low_rendition=False)
        self.assertEqual(refusal.exception.reason, xorcast.OfflineReason.DISABLED)

    async def test_phone_takes_new_credentials_and_rejects_invalid_ones(self) -> None:
        options = self.build_options()
        phone = await self.start_phone(options)
        with self.assertRaisesRegex(PhoneError.InvalidOptions, "invalid phone token"):
            phone.update_credentials(options.cluster_config, "")
        with self.assertRaisesRegex(PhoneError.InvalidOptions, "cluster_config"):
            phone.update_credentials("", options.token)
        phone.update_credentials(options.cluster_config, options.token)
        clip = await phone.fetch_clip(CLIP_ID, RETRY_TIMEOUT)
        self.assertEqual(clip.read_bytes(0, len(CONTENT)), CONTENT)

    async def test_phone_enforces_its_upload_budget(self) -> None:
        sharer = await self.start_sharer(upload_budget_bytes=100_000)
        clip = await (await self.start_phone(self.build_options())).fetch_clip(CLIP_ID, RETRY_TIMEOUT)
        self.assertEqual(clip.read_bytes(0, len(CONTENT)), CONTENT)
        self.assertIn(sharer.get_uploaded_bytes(), range(98_000, 100_001))
        self.assertFalse(sharer.get_status().is_sharing)
        await sharer.reset_uploaded_bytes()
        self.assertTrue(sharer.get_status().is_sharing)

    async def test_sharing_needs_consent_and_battery(self) -> None:
        options = self.build_options()
        phone = await self.start_phone(options)
        self.assertFalse(phone.get_status().is_sharing)
        await phone.set_consent(True)
        await phone.stop()
        phone = await self.start_phone(options)
        for percent, is_charging, is_sharing in [(19, False, False), (19, True, True), (20, False, True)]:
            phone.set_battery(xorcast.Battery(percent=percent, is_charging=is_charging))
            self.assertEqual(phone.get_status().is_sharing, is_sharing)
        for is_suspended in [True, False]:
            phone.set_suspended(is_suspended)
            self.assertEqual(phone.get_status().is_sharing, not is_suspended)

    async def test_errors_are_typed(self) -> None:
        options = self.build_options()
        phone = await self.start_phone(options)
        with self.assertRaises(PhoneError.Refused) as refusal:
            await phone.fetch_clip("unknown", RETRY_TIMEOUT)
        self.assertEqual(refusal.exception.reason, xorcast.RefusalReason.UNKNOWN_CLIP)
        self.assertIsNone(refusal.exception.retry_after)

        request = phone.request_clip(CLIP_ID)
        request.cancel()
        with self.assertRaises(PhoneError.Cancelled):
            await request.wait_for_clip()
        with self.assertRaisesRegex(PhoneError.Storage, "another phone is using it"):
            await xorcast.Phone.start(options)
        options.token = "text"
        with self.assertRaisesRegex(PhoneError.InvalidOptions, "invalid phone token"):
            await xorcast.Phone.start(options)
        await phone.stop()
        with self.assertRaises(PhoneError.Stopped):
            phone.request_clip(CLIP_ID)

    @unittest.skipUnless("XORCAST_KOTLIN_CLASSPATH" in os.environ, "check-bindings found no Kotlin compiler")
    def test_kotlin_example_fetches_a_clip(self) -> None:
        options, output_path = self.build_options(), self.cluster.directory / "output"
        arguments = [options.cluster_config, options.token, options.data_directory, "kotlin", str(output_path)]
        self.cluster.publish_clip("kotlin", CONTENT[:1000])
        command = ["java", "-classpath", os.environ["XORCAST_KOTLIN_CLASSPATH"], "FetchClipKt", *arguments]
        subprocess.run(command, check=True, timeout=TIMEOUT_S)
        self.assertEqual(output_path.read_bytes(), CONTENT[:1000])
