"""The alerts and the Grafana dashboard name only metrics and labels that nodes export."""

import json
import re
from collections import defaultdict

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support.clusters import format_topology, run_cluster
from tests.support.documentation import REPOSITORY

_TRAINING_SETTINGS = 3 * '[[aggregator]]\nregion = "north"\n'
_SUFFIXES_BY_TYPE = {"counter": ["_total"], "histogram": ["_bucket", "_sum", "_count"]}
_METRIC_PATTERN = re.compile(r"\bcerise_\w+")
_LABEL_LIST_PATTERN = re.compile(r"\b(?:by|on|group_left) \(([^)]*)\)")
_SELECTED_LABEL_PATTERN = re.compile(r"(\w+)(?:=~?|!=)\"|\{\{(\w+)\}\}")


@pytest.fixture(scope="module")
def labels_by_metric(tmp_path_factory):
    topology = format_topology(operator_count=10, settings=_TRAINING_SETTINGS)
    with run_cluster(tmp_path_factory.mktemp("cluster"), topology) as cluster:
        pages = [cluster.fetch_admin_page(node.name, "/metrics") for node in cluster.list_nodes()]
    labels = defaultdict(set)
    for family in (
        each for page in pages for each in text_string_to_metric_families(page.decode())
    ):
        for suffix in _SUFFIXES_BY_TYPE.get(family.type, [""]):
            labels[family.name + suffix].update(*(sample.labels for sample in family.samples))
    return dict(labels)


def test_alerts_name_exported_metrics(labels_by_metric):
    names = _METRIC_PATTERN.findall((REPOSITORY / "deploy/alerts.yml").read_text())
    # tests/site/test_token_renewal.py and test_fleet.py check those of the daemons.
    node_names = {name for name in names if not name.startswith(("cerise_site_", "cerise_fleet_"))}

    assert node_names and node_names - labels_by_metric.keys() == set()


def test_dashboard_names_exported_metrics_and_their_labels(labels_by_metric):
    dashboard = json.loads((REPOSITORY / "deploy/grafana-dashboard.json").read_text())
    targets = [target for panel in dashboard["panels"] for target in panel.get("targets", [])]

    assert targets
    for target in targets:
        query = f"{target['expr']} {target['legendFormat']}"
        names = set(_METRIC_PATTERN.findall(query))
        assert names - labels_by_metric.keys() == set()
        labels = set(re.findall(r"\w+", " ".join(_LABEL_LIST_PATTERN.findall(query))))
        labels.update(map("".join, _SELECTED_LABEL_PATTERN.findall(query)))
        # Prometheus adds these two.
        exported = {"instance", "job"}.union(*map(labels_by_metric.get, names))
        assert labels - exported == set(), query
