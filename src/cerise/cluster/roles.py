"""The entry point of each role, imported only by the process that runs it."""

import functools
import gc
import os
from typing import TYPE_CHECKING

from cerise.concurrency import ChangeSignal, run_until_first
from cerise.config.alliance import Node, Role
from cerise.errors import UnavailableError
from cerise.imports import import_entry_point

if TYPE_CHECKING:
    from cerise.runtime.context import NodeContext
    from cerise.runtime.process import RoleFunction

RESERVATION_ROLES = (Role.REPLICA, Role.GATEWAY)
TRAINING_ROLES = (Role.AGGREGATOR, Role.OPERATOR)
RAFT_ROLES = (Role.REPLICA, Role.AGGREGATOR)
_ENTRY_POINT_BY_ROLE = {
    Role.REPLICA: "cerise.reservations.node.server:run_replica",
    Role.GATEWAY: "cerise.gateway.server:run_gateway",
    Role.AGGREGATOR: "cerise.rounds.aggregator:run_aggregator",
    Role.OPERATOR: "cerise.rounds.operator:run_operator",
}
_TOKEN_ISSUER_ENTRY_POINT = "cerise.runtime.token_service:run_token_issuer"
_CORE_LIMIT_ENTRY_POINT = "cerise.runtime.core_limit:run_on_spare_cores"
_KERNEL_LOADER_BY_ROLE = {
    Role.REPLICA: "cerise.reservations.precompile:load_kernels",
    Role.GATEWAY: "cerise.gateway.precompile:load_kernels",
    **dict.fromkeys(TRAINING_ROLES, "cerise.crypto.precompile:compile_kernels"),
}
# An operator imports these when it first trains.
_TRAINER_MODULE_NAMES = ("cerise.learning.training.update", "dp_accounting")
_TRAINING_NICENESS = 10


def get_group_key(node: Node) -> tuple[Role, int | None]:
    """Return the arguments of `Alliance.list_nodes` for the nodes that substitute for `node`."""
    return node.role, node.region_index if node.role in RESERVATION_ROLES else None


def _import_role(role: Role) -> "RoleFunction":
    # BLAS reads these when NumPy is imported. Its idle threads would spin on other roles' cores.
    for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ.setdefault(variable, "1")
    # np.unique imports it on its first call, which would pause the loop for 20 to 120 ms.
    import_entry_point("numpy.ma")
    run_role: RoleFunction = import_entry_point(_ENTRY_POINT_BY_ROLE[role])
    return run_role


def preload_role(role: Role) -> None:
    """Import `role` and load its kernels. No thread is started, so the caller may fork."""
    _import_role(role)
    if role in _KERNEL_LOADER_BY_ROLE:
        import_entry_point(_KERNEL_LOADER_BY_ROLE[role])()
    if role is Role.OPERATOR:
        for name in _TRAINER_MODULE_NAMES:
            import_entry_point(name)
    # A collection in a child would write to every object, and so copy every page.
    gc.freeze()


def load_role(context: "NodeContext") -> "RoleFunction":
    """Configure this process for the node's role, then import the role."""
    if context.node.role not in TRAINING_ROLES:
        return _import_role(context.node.role)
    hosts = {node.host.lower() for node in context.alliance.nodes if node.role in RESERVATION_ROLES}
    if context.node.host.lower() in hosts:
        os.nice(_TRAINING_NICENESS)
    if context.node.role is Role.OPERATOR and not _is_trainer(context):
        return _issue_tokens_then_train
    return _load_training_role(context)


def _is_trainer(context: "NodeContext") -> bool:
    topology = context.alliance.topology
    return topology.training.enabled and topology.operators[context.node.index].trains


async def _wait_for_trainer_state(context: "NodeContext", *, is_trainer: bool) -> None:
    changes = ChangeSignal()
    context.on_alliance_change(lambda _: changes.notify_waiters())
    await changes.wait_until(lambda: _is_trainer(context) == is_trainer)


async def _issue_tokens_then_train(context: "NodeContext") -> None:
    """Run the token issuer until a manifest lets the operator train, and then the operator."""
    run_issuer: RoleFunction = import_entry_point(_TOKEN_ISSUER_ENTRY_POINT)
    await run_until_first(run_issuer(context), _wait_for_trainer_state(context, is_trainer=True))
    if not context.stop_event.is_set():
        context.set_readiness(lambda: False)
        await _load_training_role(context)(context)


def _load_training_role(context: "NodeContext") -> "RoleFunction":
    run_on_spare_cores = import_entry_point(_CORE_LIMIT_ENTRY_POINT)
    run_role: RoleFunction = functools.partial(run_on_spare_cores, _import_role(context.node.role))
    return functools.partial(_train, run_role) if context.node.role is Role.OPERATOR else run_role


async def _train(run_operator: "RoleFunction", context: "NodeContext") -> None:
    """Run the operator. Exit once it must not train, so that no key share stays in memory."""
    await run_until_first(run_operator(context), _wait_for_trainer_state(context, is_trainer=False))
    if not _is_trainer(context):
        raise UnavailableError(
            f"{context.node.name} now has trains = false; start it again, to serve only tokens"
        )
