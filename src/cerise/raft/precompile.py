"""`python -m cerise.raft.precompile` fills Numba's cache with a member's kernels."""

import random

from cerise.raft.core.state import MemberState
from cerise.raft.core.timing import RaftOptions
from cerise.raft.kernels.stages import create_stages


def load_kernels() -> None:
    create_stages(MemberState(0, 3, RaftOptions(), random.Random(), 0.0).reference)


if __name__ == "__main__":
    load_kernels()
