"""Names a node's threads for the kernel, logs its merges, and skips those of SKIPPED_MERGES."""

import ctypes
import os
import sys
import threading
import time
from pathlib import Path

_PR_SET_NAME = 15
_bootstrap_thread = threading.Thread._bootstrap_inner


def wrap_merges():
    module = sys.modules["cerise.reservations.store.maintenance"]
    plan_merges, merge_files = module.plan_merges, module.merge_files
    skipped_categories = os.environ.get("SKIPPED_MERGES", "").split(",")

    def log_merge(writer, files, *arguments):
        start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
        merge_files(writer, files, *arguments)
        with Path(os.environ["MERGE_LOG"]).open("a") as file:
            print(
                files[0].info.category,
                start_time,
                time.monotonic() - start_time,
                time.thread_time() - start_cpu_seconds,
                sum(each.info.record_count for each in files),
                file=file,
            )

    module.merge_files = log_merge
    module.plan_merges = lambda *arguments: (
        each for each in plan_merges(*arguments) if each[0].info.category not in skipped_categories
    )


def bootstrap_named_thread(thread):
    ctypes.CDLL(None).prctl(_PR_SET_NAME, thread.name.encode()[:15])
    if thread.name.startswith("maintenance"):
        wrap_merges()
    _bootstrap_thread(thread)


threading.Thread._bootstrap_inner = bootstrap_named_thread
