"""The entry point of each role, imported only by the process that runs it."""

import os
import pkgutil
from typing import TYPE_CHECKING

from cerise.config.alliance import Role

if TYPE_CHECKING:
    from cerise.runtime.context import NodeContext
    from cerise.runtime.process import RoleFunction

RESERVATION_ROLES = (Role.REPLICA, Role.GATEWAY)
TRAINING_ROLES = (Role.AGGREGATOR, Role.OPERATOR)
RAFT_ROLES = (Role.REPLICA, Role.AGGREGATOR)
# Modules that compile a role's Numba kernels into the on-disk cache when run.
PRECOMPILE_MODULE_BY_ROLE = {
    Role.REPLICA: "cerise.reservations.precompile",
    Role.AGGREGATOR: "cerise.crypto.precompile",
    Role.OPERATOR: "cerise.crypto.precompile",
}
_ENTRY_POINT_BY_ROLE = {
    Role.REPLICA: "cerise.reservations.server:run_replica",
    Role.GATEWAY: "cerise.gateway.server:run_gateway",
    Role.AGGREGATOR: "cerise.rounds.aggregator:run_aggregator",
    Role.OPERATOR: "cerise.rounds.operator:run_operator",
}
_TRAINING_NICENESS = 10


def load_role(context: "NodeContext") -> "RoleFunction":
    """Configure this process for the node's role, then import the role."""
    # BLAS reads these when NumPy is imported. Its idle threads would spin on other roles' cores.
    for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ.setdefault(variable, "1")
    if context.node.role in TRAINING_ROLES:
        os.nice(_TRAINING_NICENESS)
    run_role: RoleFunction = pkgutil.resolve_name(_ENTRY_POINT_BY_ROLE[context.node.role])
    return run_role
