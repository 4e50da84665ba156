"""Shares the query threads among operators, and each operator's turn among its callers."""

from collections import defaultdict, deque
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.protocol.listings import QUEUE_TIMEOUT_MESSAGE
from cerise.reservations.host import THREAD_COUNTS, ReplicaHost

Result = msgspec.Struct | CeriseError
Reply = Callable[[Result], None]
Job = Callable[[], msgspec.Struct]

# Half of a gateway's timeout. In a full queue, every query waits this long, and the rest must
# suffice to run it. Otherwise no result would reach its caller.
MAX_WAIT_SECONDS = 2.0
# A site daemon awaits a page for 2 s. While all sites list at once, a longer wait would have the
# threads work for callers that have left. Later steps may wait longer, so started listings finish.
_MAX_SITE_START_WAIT_SECONDS = 0.5
_MAX_WAITING_COUNT_PER_CALLER = 16
NOT_LEADER_MESSAGE = "this replica is not the leader; repeat the call"


class Caller(NamedTuple):
    """An operator or a line direction, and a site of that operator or None."""

    tenant: tuple[int | None, int | None]
    site_key: int | None = None
    starts_listing: bool = False


class _Tenant(NamedTuple):
    name: object
    has_sites: bool


class _Query(NamedTuple):
    expiry_seconds: float
    create_job: Callable[[], Job]
    reply: Reply


def _run_job(job: Job) -> Result:
    try:
        return job()
    except (InputError, UnavailableError) as error:
        # The frames of its traceback hold the thread's future, which would hold it in a cycle.
        return error.with_traceback(None)


class QueryScheduler:
    """Runs one query of a tenant at a time, round-robin. Every query reads a bounded amount.

    An operator's sites are a tenant of their own, and all sites leave one thread to the others.
    """

    def __init__(self, host: ReplicaHost) -> None:
        self._host = host
        # Both levels are in the order of service, and hold nothing empty.
        self._queues: dict[_Tenant, dict[int | None, deque[_Query]]] = defaultdict(dict)
        self._running_tenants: set[_Tenant] = set()
        self._replies_by_key: dict[str, list[Reply]] = {}
        self._is_closed = False

    def share_result(self, key: str, reply: Reply) -> Reply | None:
        """Return the reply for a new query, or None if `reply` joins an unfinished one of `key`.

        Otherwise a query that outlasts the caller's timeout would start again at each retry.
        """

        def send_replies(result: Result) -> None:
            for each in self._replies_by_key.pop(key):
                each(result)

        replies = self._replies_by_key.setdefault(key, [])
        replies.append(reply)
        return send_replies if len(replies) == 1 else None

    def add_query(self, caller: Caller, create_job: Callable[[], Job], reply: Reply) -> None:
        """At the caller's turn, run `create_job` on the loop and its result in the background."""
        if self._is_closed:
            reply(UnavailableError(NOT_LEADER_MESSAGE))
            return
        tenant = _Tenant(caller.tenant, caller.site_key is not None)
        queue = self._queues[tenant].setdefault(caller.site_key, deque())
        if len(queue) >= _MAX_WAITING_COUNT_PER_CALLER:
            reply(UnavailableError(f"this caller has {len(queue)} calls waiting; retry later"))
            return
        is_site_start = tenant.has_sites and caller.starts_listing
        wait_seconds = _MAX_SITE_START_WAIT_SECONDS if is_site_start else MAX_WAIT_SECONDS
        queue.append(_Query(self._host.get_monotonic_seconds() + wait_seconds, create_job, reply))
        self._start_queries()

    def close(self) -> None:
        self._is_closed = True
        queues, self._queues = self._queues, defaultdict(dict)
        for query in (
            x for callers in queues.values() for queue in callers.values() for x in queue
        ):
            query.reply(UnavailableError(NOT_LEADER_MESSAGE))

    def _start_queries(self) -> None:
        while len(self._running_tenants) < THREAD_COUNTS["queries"]:
            site_count = sum(each.has_sites for each in self._running_tenants)
            admits_sites = site_count < THREAD_COUNTS["queries"] - 1
            idle_tenants = (x for x in self._queues if x not in self._running_tenants)
            tenant = next((x for x in idle_tenants if admits_sites or not x.has_sites), None)
            if tenant is None:
                return
            callers = self._queues[tenant]
            site_key = next(iter(callers))
            queue = callers.pop(site_key)
            query = queue.popleft()
            if queue:
                callers[site_key] = queue
            if not callers:
                del self._queues[tenant]
            self._start_query(tenant, query)

    def _start_query(self, tenant: _Tenant, query: _Query) -> None:
        def finish_query(result: Result) -> None:
            self._running_tenants.remove(tenant)
            if tenant in self._queues:
                self._queues[tenant] = self._queues.pop(tenant)
            query.reply(result)
            self._start_queries()

        try:
            if self._host.get_monotonic_seconds() > query.expiry_seconds:
                raise UnavailableError(QUEUE_TIMEOUT_MESSAGE)
            job = query.create_job()
        except (InputError, UnavailableError) as error:
            query.reply(error)
        else:
            self._running_tenants.add(tenant)
            self._host.run_job("queries", lambda: _run_job(job), finish_query)
