"""The health metrics, and the alert rules and dashboard in packaging/monitoring."""

import json
import os
import re

import pytest

from harness.concurrency import wait_until
from harness.programs import REPOSITORY_ROOT, run_program
from integration.logical_replication.consumer import Consumer

RULES_PATH = REPOSITORY_ROOT / "packaging/monitoring/alerts.yml"
DASHBOARD_PATH = RULES_PATH.with_name("dashboard.json")
# For each alert: a series, a harmless value, one that must fire, and the minutes until it does.
CASES = {
    "ShardsUnavailable": ("tessera_unavailable_shards", 0, 3, 1),
    "TimestampQuorumLost": ("tessera_quorum_lost", 0, 1, 1),
    "NoLeadingController": ("tessera_controller_is_leader", 1, 0, 1),
    "DiskFull": ("tessera_disk_full", 0, 1, 0),
    "NodeDown": ('up{job="tessera"}', 1, 0, 2),
    "ShardsUnderReplicated": ("tessera_under_replicated_shards", 0, 1, 10),
    "ShardsUnconfirmed": ("tessera_unconfirmed_shards", 0, 1, 2),
    "ShardsConcentrated": ("tessera_concentrated_shards", 0, 1, 60),
    "ReplicaLag": ("tessera_replica_lag_entries", 100, 20000, 5),
    "SlotLag": ("tessera_slot_lag_seconds", 5, 1000, 5),
    "SlotInvalidated": ("tessera_invalid_slots", 0, 1, 0),
    "UnknownOutcomes": ('tessera_errors_total{sqlstate="08007"}', "_", 1, 0),
    "CertificateExpires": ("tessera_certificate_expiry_timestamp_seconds", 10**8, 10**6, 0),
    "UpgradeNotFinalized": ("tessera_upgraded_nodes", 0, 1, 7 * 24 * 60),
}
HARMLESS_MINUTES = 20


def run_promtool(*arguments):
    run_program("promtool", *arguments, environment=os.environ)


def build_rule_test(alert, series, harmless_value, bad_value, delay_minutes):
    values = [harmless_value] * HARMLESS_MINUTES + [f"{bad_value}+0x{delay_minutes}"]
    firing_minute = HARMLESS_MINUTES + delay_minutes
    query = f'count(ALERTS{{alertname="Tessera{alert}", alertstate="firing"}})'
    return {
        "name": alert, "interval": "1m",
        "input_series": [{"series": series, "values": " ".join(map(str, values))}],
        "promql_expr_test": [
            {"expr": query, "eval_time": f"{firing_minute - 1}m", "exp_samples": []},
            {"expr": query, "eval_time": f"{firing_minute}m",
             "exp_samples": [{"labels": "{}", "value": 1}]}]}


def test_each_alert_fires_after_its_delay(tmp_path):
    assert re.findall(r"alert: Tessera(\w+)", RULES_PATH.read_text()) == list(CASES)
    tests = [build_rule_test(alert, *case) for alert, case in CASES.items()]
    (tmp_path / "test.yml").write_text(json.dumps(
        {"rule_files": [str(RULES_PATH)], "evaluation_interval": "1m", "tests": tests}))
    run_promtool("test", "rules", tmp_path / "test.yml")


def test_dashboard_queries_are_valid(tmp_path):
    targets = [target for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]
               for target in panel["targets"]]
    rules = [{"record": f"query_{index}", "expr": target["expr"].replace("$__rate_interval", "1m")}
             for index, target in enumerate(targets)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "a", "rules": rules}]}))
    run_promtool("check", "rules", tmp_path / "rules.yml")


@pytest.mark.slow
def test_metrics_follow_a_slot_and_an_outage(start_cluster):
    cluster = start_cluster(workers=3, shards=4, coordinators=1, threads=1)

    def read_total(metric_name):
        return sum(cluster.read_metric(name, metric_name) for name in cluster.get_pids()
                   if not name.startswith("etcd"))

    cluster.run_script("CREATE TABLE events (id int); CREATE PUBLICATION changes FOR ALL TABLES")
    cluster.run_script("SELECT 1 / 0", check=False)
    Consumer(cluster).create_slot()
    wait_until(lambda: read_total("tessera_slot_lag_seconds") > 1)
    wait_until(lambda: read_total("tessera_controller_is_leader") == 1)
    used_names = re.findall(r"tessera_\w+", RULES_PATH.read_text() + DASHBOARD_PATH.read_text())
    exported_text = "".join(cluster.fetch_metrics(name) for name in cluster.get_pids())
    assert not {name for name in used_names if not re.search(rf"\b{name}\b", exported_text)}
    wait_until(lambda: read_total("tessera_under_replicated_shards") == 0)

    cluster.kill_nodes("worker-1")
    wait_until(lambda: read_total("tessera_under_replicated_shards") == 4)
    wait_until(lambda: read_total("tessera_unavailable_shards") == 0)
    cluster.run_script("INSERT INTO events VALUES (1);" * 20)
    wait_until(lambda: read_total("tessera_replica_lag_entries") >= 20)
    cluster.kill_nodes("worker-2")
    wait_until(lambda: read_total("tessera_unavailable_shards") == 4)
