"""The placement of benchmark processes on cores."""

from cerise.bench.affinity import find_interrupt_cores, rebalance_cores


def test_busy_processes_get_separate_cores_and_then_stay() -> None:
    load_by_pid = {1: 0.9, 2: 0.9, 3: 0.3, 4: 0.3}
    core_by_pid = dict.fromkeys(load_by_pid, 0)

    for _ in range(3):
        rebalance_cores(core_by_pid, load_by_pid, [0, 1, 2])
    balanced = dict(core_by_pid)
    rebalance_cores(core_by_pid, load_by_pid, [0, 1, 2])

    assert core_by_pid == balanced
    assert core_by_pid[3] == core_by_pid[4]
    assert len({core_by_pid[1], core_by_pid[2], core_by_pid[3]}) == 3


def test_core_with_the_disk_interrupts_is_found() -> None:
    table = """\
           CPU0       CPU1       CPU3
  36:         0         10      90000  PCI-MSIX  1-edge  virtio1-req.0
  38:       500        500          0  PCI-MSIX  1-edge  virtio2-input.0
 LOC:    900000         10         10  Local timer interrupts
 ERR:         0
"""

    assert find_interrupt_cores(table) == {3}
