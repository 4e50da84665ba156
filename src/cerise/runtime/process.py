"""The life cycle of a server process."""

import asyncio
import ctypes
import faulthandler
import fcntl
import gc
import os
import resource
import signal
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path

import uvloop

from cerise.config.alliance import Role, read_manifest
from cerise.config.layout import NodeDirectory
from cerise.errors import CeriseError
from cerise.runtime.admin import start_admin_server
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import GossipService
from cerise.runtime.lease import create_lease
from cerise.runtime.lock import claim_data_directory, lock_node_directory, record_listen_address
from cerise.runtime.logs import configure_logging
from cerise.runtime.monitor import NodeMonitor
from cerise.transport.event_loop import EngineEventLoop

RoleFunction = Callable[[NodeContext], Coroutine[None, None, None]]

# A role that has not returned this long after the stop request ends the process with code 1.
STOP_TIMEOUT_SECONDS = 10
STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)
# These spend their time in compiled stages, which run while the event loop waits.
_ENGINE_ROLES = (Role.REPLICA, Role.GATEWAY)
_MAX_FILE_LIMIT = 1 << 20
# It takes 8 bytes of kernel memory for each descriptor.
_DESCRIPTOR_TABLE_SIZE = 1 << 16
_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl


def raise_file_limit() -> int:
    """Raise the soft limit on open files to the hard limit, and return it.

    Also grow the descriptor table. Linux doubles it on demand, and once the process has threads,
    that blocks the caller for about 30 ms, which is an election timeout (journal/stalls.md).
    """
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = _MAX_FILE_LIMIT if hard_limit == resource.RLIM_INFINITY else hard_limit
    limit = max(soft_limit, limit)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    with Path(os.devnull).open("rb") as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD, min(limit, _DESCRIPTOR_TABLE_SIZE) - 1))
    return limit


def create_stop_event() -> asyncio.Event:
    """Return an event that SIGTERM and SIGINT set."""
    stop_event = asyncio.Event()
    for signal_number in STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    return stop_event


def kill_with_parent() -> None:
    """Have the kernel kill this process when the thread that forked it ends."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def run_node(
    directory: NodeDirectory,
    load_role: Callable[[NodeContext], RoleFunction],
    parent_descriptor: int | None = None,
) -> None:
    """Serve until SIGTERM, SIGINT or the end of file on `parent_descriptor`.

    `load_role` is called once the directory is locked and checked. A CeriseError propagates. Any
    other exception is a violated invariant, which is logged and exits with code 1.
    """
    os.umask(0o077)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    # Until the loop handles it. The kernel gives PID 1 no default action for any signal.
    signal.signal(signal.SIGTERM, lambda *_arguments: sys.exit(0))
    raise_file_limit()
    # A core dump would contain keys, key shares and readings.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    configure_logging(directory.load_settings().name)
    with lock_node_directory(directory) as lock_file:
        # The lock then lasts through `NodeContext.restart_process`.
        os.set_inheritable(lock_file.fileno(), True)
        context = NodeContext(directory)
        record_listen_address(lock_file, context.node)
        claim_data_directory(directory)
        has_engine = context.node.role in _ENGINE_ROLES
        loop_factory = EngineEventLoop if has_engine else uvloop.new_event_loop
        try:
            with asyncio.Runner(loop_factory=loop_factory) as runner:
                runner.run(_serve(context, load_role(context), parent_descriptor))
        except CeriseError:
            raise
        except Exception:
            context.logger.exception("node_failed")
            raise SystemExit(1) from None
        context.logger.info("node_stopped")


async def _serve(
    context: NodeContext, run_role: RoleFunction, parent_descriptor: int | None
) -> None:
    loop = asyncio.get_running_loop()
    null_descriptor = os.open(os.devnull, os.O_WRONLY)

    def request_stop() -> None:
        if parent_descriptor is not None:
            loop.remove_reader(parent_descriptor)
        if not context.stop_event.is_set():
            # This watchdog thread needs neither a signal nor the GIL.
            faulthandler.dump_traceback_later(STOP_TIMEOUT_SECONDS, file=null_descriptor, exit=True)
            context.stop_event.set()

    for signal_number in STOP_SIGNALS:
        loop.add_signal_handler(signal_number, request_stop)
    if parent_descriptor is not None:
        loop.add_reader(parent_descriptor, request_stop)
    monitor = NodeMonitor(context)
    monitor.check_files()
    admin_server = await start_admin_server(context)
    gossip = GossipService(context, monitor.refresh_files)
    await gossip.pull_before_serving()
    # A revision that a full disk has refused would be missing again after the restart.
    if context.has_outdated_address and read_manifest(context.directory.path) == context.manifest:
        context.restart_process()
    lease = create_lease(context, gossip.pull_revocations)
    # Without this, each full collection traverses every imported module and pauses the loop.
    gc.collect()
    gc.freeze()
    context.logger.info("node_started", role=context.node.role, pid=os.getpid())
    role_task = asyncio.ensure_future(run_role(context))
    tasks = [role_task, asyncio.create_task(monitor.run()), asyncio.create_task(gossip.run())]
    if lease is not None:
        tasks.append(asyncio.create_task(lease.run()))
    freeze_task = asyncio.create_task(_freeze_when_ready(context))
    try:
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in finished_tasks:
            task.result()
    finally:
        # The watchdog also bounds the wait for a failed role's tasks and threads.
        request_stop()
        admin_server.close()
        for task in (*tasks, freeze_task):
            task.cancel()


async def _freeze_when_ready(context: NodeContext) -> None:
    """Also exclude what the role loaded while it started, such as compiled kernels."""
    while not context.is_ready():
        await asyncio.sleep(0.05)
    gc.freeze()
    context.logger.info("node_ready")
