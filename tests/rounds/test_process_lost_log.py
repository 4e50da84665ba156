"""Training resumes after the loss of every aggregator's disk, without a backup."""

import shutil

from cerise.config.alliance import Role
from tests.learning.operators import MALO
from tests.rounds.test_process_budgets import TIMEOUT_SECONDS, operator  # noqa: F401
from tests.support.clusters import run_cerise, wait_until


def test_empty_round_log_resumes_training_with_the_same_budget(operator, tmp_path):  # noqa: F811
    cluster = operator.cluster
    (ids_path := tmp_path / "ids.csv").write_text(f"1,{MALO}\n")
    operator.wait_for_rounds()
    operator.forward_month(1, -3, "--privacy-ids", ids_path)
    entries = operator.wait_for_rounds()
    lost_round = operator.run("round", "list")["latest_model_round"]
    names = [node.name for node in cluster.list_nodes([Role.AGGREGATOR])]
    path = cluster.get_node_directory(names[0]).path
    cluster.kill_node(names[0])
    refusal = run_cerise("node", "force-recover", path, "--confirm", exit_code=2)
    assert "stop every member of the group first" in refusal.stderr
    cluster.kill_node(*names[1:])
    for name in names:
        shutil.rmtree(cluster.get_node_directory(name).data_directory)

    assert "--discard-log" in run_cerise("node", "force-recover", path, exit_code=2).stderr
    run_cerise("node", "force-recover", path, "--discard-log", "--confirm")
    cluster.start([Role.AGGREGATOR])

    def has_new_model():
        rounds = operator.run("round", "list")["rounds"]
        return any(each["phase"] == "published" and each["sealed_ms"] for each in rounds)

    wait_until(has_new_model, TIMEOUT_SECONDS)
    assert operator.run("round", "list")["latest_model_round"] > lost_round
    assert entries and operator.wait_for_rounds() == entries
    assert operator.get_metric("ledger_missing") == 0
