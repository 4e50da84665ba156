"""A sparse linear program that is assembled from arrays and solved by HiGHS."""

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy import sparse
from scipy.optimize import Bounds, LinearConstraint, milp

from cerise.errors import InputError
from cerise.learning.history.series import Values

Indexes = NDArray[np.int64]
# An integer solution may cost this share more than the optimum.
_INTEGER_GAP = 0.005
# The program of 1,000 jobs under an import limit takes about 20 s.
_TIMEOUT_SECONDS = 60.0
_TIMEOUT_STATUS = 1


class _Table:
    """Three columns that grow by arrays of any shapes that broadcast together."""

    def __init__(self) -> None:
        self._parts: list[Values] = []
        self.row_count = 0

    def append_rows(self, *columns: ArrayLike) -> Indexes:
        part = np.empty((3, *np.broadcast(*columns).shape))
        part[0], part[1], part[2] = columns
        self._parts.append(part.reshape(3, -1))
        first_index, self.row_count = self.row_count, self.row_count + part.size // 3
        return np.arange(first_index, self.row_count).reshape(part.shape[1:])

    def get_columns(self) -> Values:
        return np.hstack(self._parts)


class LinearProgram:
    """Minimises the variables' total cost. A constraint bounds the sum of its terms."""

    def __init__(self) -> None:
        self._variables, self._constraints, self._terms = _Table(), _Table(), _Table()
        self._integer_indexes: list[int] = []

    def add_variables(
        self, costs: ArrayLike, upper: ArrayLike, lower: ArrayLike = 0, *, is_integer: bool = False
    ) -> Indexes:
        indexes = self._variables.append_rows(costs, lower, upper)
        if is_integer:
            self._integer_indexes += indexes.ravel().tolist()
        return indexes

    def add_constraints(self, lower: ArrayLike, upper: ArrayLike) -> Indexes:
        return self._constraints.append_rows(0, lower, upper)

    def add_terms(self, constraints: Indexes, variables: Indexes, factors: ArrayLike = 1) -> None:
        self._terms.append_rows(constraints, variables, factors)

    def find_optimum(self, infeasible_message: str, timeout_seconds: float | None = None) -> Values:
        """Return every variable's value. Raises InputError if the constraints cannot be met.

        With integer variables, the result is the best one found within `timeout_seconds`.
        Without any, a timeout raises TimeoutError.
        """
        timeout_seconds = timeout_seconds or _TIMEOUT_SECONDS
        costs, lower, upper = self._variables.get_columns()
        rows, columns, factors = self._terms.get_columns()
        matrix = sparse.csc_array(
            (factors, (rows.astype(np.int32), columns.astype(np.int32))),
            shape=(self._constraints.row_count, len(costs)),
        )
        # Most cost segments are empty, and SciPy spends time on each variable that it passes on.
        is_used = (upper != 0) | (lower != 0)
        is_used[0] = True
        integrality = np.zeros(len(costs))
        integrality[self._integer_indexes] = 1
        options = {"time_limit": timeout_seconds, "mip_rel_gap": _INTEGER_GAP}
        result = milp(
            costs[is_used],
            integrality=integrality[is_used],
            options=options,
            constraints=LinearConstraint(matrix[:, is_used], *self._constraints.get_columns()[1:]),
            bounds=Bounds(lower[is_used], upper[is_used]),
        )
        if result.status == _TIMEOUT_STATUS and not self._integer_indexes:
            raise TimeoutError(f"no optimum within timeout_seconds={timeout_seconds:g}")
        if result.x is None:
            raise InputError(infeasible_message)
        solution = np.zeros(len(costs))
        solution[is_used] = np.clip(result.x, lower[is_used], upper[is_used])
        return solution
