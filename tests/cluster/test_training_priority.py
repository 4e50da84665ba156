"""The CPU share of a training process beside other work."""

import subprocess
import sys

import pytest

# Prints an operator's CPU time divided by that of an ordinary process on the same core.
PROGRAM = """
import os, sys, time
from unittest.mock import Mock
from cerise.cluster.roles import Role, load_role

context = Mock()
context.node.host = "Plant"
context.alliance.nodes = [context.node, Mock(role=Role[sys.argv[1]], host=sys.argv[2])]
context.node.role, context.alliance.topology.training.enabled = Role.OPERATOR, False
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
end_time = time.monotonic() + 0.5
if child_id := os.fork():
    load_role(context)
start_seconds = time.process_time()
while time.monotonic() < end_time:
    pass
if not child_id:
    os._exit(0)
usage = os.wait4(child_id, 0)[2]
print((time.process_time() - start_seconds) / max(usage.ru_utime + usage.ru_stime, 0.001))
"""


def measure_cpu_share(other_role, other_host):
    return float(subprocess.check_output([sys.executable, "-c", PROGRAM, other_role, other_host]))


@pytest.mark.parametrize("other_node", [("REPLICA", "elsewhere"), ("AGGREGATOR", "plant")])
def test_operator_gets_half_the_cpu_time_of_a_busy_process(other_node):
    assert measure_cpu_share(*other_node) > 0.5


@pytest.mark.parametrize("role", ["REPLICA", "GATEWAY"])
def test_operator_yields_to_shifts_on_its_host(role):
    assert measure_cpu_share(role, "plant") < 0.5
