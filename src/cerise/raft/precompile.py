"""`python -m cerise.raft.precompile` fills Numba's cache with a member's kernels."""

import random
from contextlib import closing

from cerise.raft.core.state import MemberState
from cerise.raft.core.timing import RaftOptions
from cerise.raft.kernels.stages import create_stages
from cerise.raft.storage import segmented_log
from cerise.raft.storage.write_queue import WriteQueue


def load_kernels() -> None:
    create_stages(MemberState(0, 3, RaftOptions(), random.Random(), 0.0).reference)
    with closing(WriteQueue()) as queue:
        segmented_log.load_kernels(queue)


if __name__ == "__main__":
    load_kernels()
