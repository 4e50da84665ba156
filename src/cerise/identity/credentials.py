"""Finding the credentials in a cluster directory or an operator's node directory."""

from pathlib import Path

from cerise.config.alliance import Alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import AuthorizationError
from cerise.identity.principal import TokenRole
from cerise.paths import path_exists


def load_default_token(
    directory: Path, alliance: Alliance, role: TokenRole, operator_index: int | None = None
) -> str:
    """Return the token that `cerise init` or `cerise member install` wrote for `role`.

    Without `operator_index`, the token is that of the first active operator that has one here.
    """
    operators = alliance.topology.operators
    for index, operator in enumerate(operators):
        path = ClusterDirectory(directory).get_token_path(operator.name, role)
        if operator.active and operator_index in (None, index) and path_exists(path):
            return path.read_text().strip()
    owner = "" if operator_index is None else f" of operator {operators[operator_index].name!r}"
    raise AuthorizationError(
        f"{directory} holds no {role} token{owner}; pass a token from `cerise token issue`"
    )


def find_signing_key_path(directory: Path, alliance: Alliance, operator_index: int) -> Path:
    """Return where `directory` keeps the signing key of the operator, for `load_signing_key`."""
    node_key_path = NodeDirectory(directory).signing_key_path
    if path_exists(node_key_path):
        return node_key_path
    operator = alliance.topology.operators[operator_index]
    return ClusterDirectory(directory).get_signing_key_path(operator.name)
