"""The data directory and the backups of every release open, whole.

released_data/create_archive makes them.
"""

import re
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from harness.concurrency import wait_until
from harness.programs import run_tessera
from harness.psql_script import run_script
from harness.session import Session
from integration.logical_replication.consumer import Consumer, fetch_slot_column, format_lsn

DIRECTORY = Path(__file__).parent / "released_data"
DATA_ARCHIVES = sorted(DIRECTORY.glob("*.tar.xz"))
ARCHIVED_PORT = 9700
MAX_LEGACY_LSN = 1 << 61
TESSERA_ONLY_LINE = re.compile(r"^.*\\g /dev/null$", re.MULTILINE)
CHECKS = (DIRECTORY / "checks.sql").read_text()
ROLE_CHECKS = (DIRECTORY / "role_checks.sql").read_text()
DEFINITION_CHECKS = (DIRECTORY / "definition_checks.sql").read_text()
ROUTINE_CHECKS = (DIRECTORY / "routine_checks.sql").read_text()

pytestmark = pytest.mark.xdist_group("archived_ports")


@pytest.fixture(scope="module")
def expected_outputs(postgres):
    """PostgreSQL's output by script."""
    run_script("CREATE DATABASE released", postgres.get_environment())
    environment = {**postgres.get_environment(), "PGDATABASE": "released"}
    for name in ("schema.sql", "roles.sql", "definitions.sql", "routines.sql", "last_writes.sql"):
        output = run_script(TESSERA_ONLY_LINE.sub("", (DIRECTORY / name).read_text()), environment)
        assert not [line for line in output if "ERROR" in line]
    outputs = {script: run_script(script, environment)
               for script in (ROLE_CHECKS, CHECKS, DEFINITION_CHECKS, ROUTINE_CHECKS)}
    run_script("DROP DATABASE released; DROP ROLE released_lead, released_clerk",
               postgres.get_environment())
    return outputs


def start_archived_cluster(create_cluster, path):
    cluster = create_cluster(
        start=False, port=ARCHIVED_PORT, workers=None, shards=None, threads=None, cache_mib=None
    )
    subprocess.run(["tar", "--extract", "--file", path], cwd=cluster.directory, check=True)
    cluster.start_nodes()
    return cluster


def assert_roles(cluster, expected_outputs):
    assert run_script(ROLE_CHECKS, cluster.get_environment()) == expected_outputs[ROLE_CHECKS]
    with cluster.open_connection(user="released_lead", password="secret") as connection:
        assert connection.execute("SELECT count(*) FROM currencies").fetchone() == (2,)


def parse_version(archive_path):
    return tuple(map(int, archive_path.name.split(".")[:2]))


def assert_contents(cluster, expected_outputs, archive_path):
    version = parse_version(archive_path)
    environment = cluster.get_environment()
    if version >= (0, 2):
        assert_roles(cluster, expected_outputs)
    assert run_script(CHECKS, environment) == expected_outputs[CHECKS]
    if version >= (0, 3):
        assert run_script(DEFINITION_CHECKS, environment) == expected_outputs[DEFINITION_CHECKS]
    if version >= (0, 4):
        assert run_script(ROUTINE_CHECKS, environment) == expected_outputs[ROUTINE_CHECKS]


@pytest.mark.parametrize("path", DATA_ARCHIVES, ids=lambda path: path.name)
def test_released_data_directory_opens(create_cluster, expected_outputs, path):
    cluster = start_archived_cluster(create_cluster, path)
    # The second start reads what the first one has migrated.
    cluster.kill_nodes()
    cluster.start_nodes()
    assert_contents(cluster, expected_outputs, path)


@pytest.mark.parametrize("path", sorted(DIRECTORY.glob("backups/*")), ids=lambda path: path.name)
def test_released_backup_restores(cluster, expected_outputs, path, tmp_path):
    subprocess.run(["tar", "--extract", "--file", path], cwd=tmp_path, check=True)
    environment = cluster.get_environment()
    run_tessera("restore", "--verify-only", tmp_path / "full")
    run_tessera("restore", tmp_path / "incremental", env=environment)
    run_script((DIRECTORY / "last_writes.sql").read_text(), environment)
    assert_contents(cluster, expected_outputs, path)


@pytest.mark.parametrize("path", [path for path in DATA_ARCHIVES if parse_version(path) >= (0, 4)],
                         ids=lambda path: path.name)
def test_released_slot_resumes(create_cluster, path):
    """The slot sends the transactions of streamed_writes.sql, and then a new one."""
    cluster = start_archived_cluster(create_cluster, path)
    with cluster.open_connection() as connection:
        connection.execute("DELETE FROM billing.refunds WHERE id = 2")
    consumer = Consumer(cluster)
    with closing(consumer.connection):
        consumer.start_stream()
        assert [consumer.read_transaction() for _ in range(5)] == [
            [("I", "refunds", ("3", "30"))],
            [("D", "refunds", ("1", None)), ("U", "refunds", ("2", "21"))],
            [("U", "refunds", ("3", "30", "late"))],
            [("I", "refunds", ("4", "5000000000", "none"))],
            [("D", "refunds", ("2", None, None))],
        ]


def test_released_commits_keep_their_lsns(create_cluster):
    """FEED-5: a subscriber compares them with LSNs that it has stored before the upgrade."""
    cluster = start_archived_cluster(create_cluster, DIRECTORY / "0.4.tar.xz")
    cluster.session_type = Session
    session = cluster.open_session()

    def read_end_lsns(consumer, transaction_count):
        consumer.start_stream()
        end_lsns = []
        for _ in range(transaction_count):
            consumer.read_transaction()
            end_lsns.append(consumer.end_lsn)
        return end_lsns

    consumer = Consumer(cluster)
    with closing(consumer.connection):
        end_lsns = read_end_lsns(consumer, 4)
        session.run_query("DELETE FROM billing.refunds WHERE id = 2")
        consumer.read_transaction()
        end_lsns.append(consumer.end_lsn)
        assert end_lsns[3] < MAX_LEGACY_LSN < end_lsns[4]
        consumer.cursor.send_feedback(flush_lsn=end_lsns[0] + 1, force=True)
        expected_lsn = format_lsn(end_lsns[0] + 1)
        wait_until(lambda: fetch_slot_column(session, "confirmed_flush_lsn") == expected_lsn)
    wait_until(lambda: not fetch_slot_column(session, "active"))
    consumer = Consumer(cluster)
    with closing(consumer.connection):
        assert read_end_lsns(consumer, 4) == end_lsns[1:]


def test_released_index_of_stored_function_is_rebuilt(create_cluster):
    cluster = start_archived_cluster(create_cluster, DIRECTORY / "0.4.tar.xz")
    with cluster.open_connection() as connection:
        query = "SELECT id FROM billing.payments WHERE billing.add_tax(amount) = 360"
        plan_query = f"EXPLAIN {query}"
        wait_until(lambda: "taxed_amounts" in str(connection.execute(plan_query).fetchall()))
        assert connection.execute(query).fetchall() == [(3,)]
    log = cluster.read_log("coordinator-1")
    assert "taxed_amounts" in log and "upper_emails" not in log


def test_outdated_objects_are_usable_and_restorable(create_cluster, tmp_path):
    """Those of outdated_objects.sql."""
    source = start_archived_cluster(create_cluster, DIRECTORY / "0.2.tar.xz")
    with source.open_connection(dbname="released_outdated") as connection:
        for index, condition in [("open_days", "nullif(day, closes_at) = '2025-01-08'"),
                                 ("lower_names", "lower(name) = 'event 7'")]:
            query = f"SELECT id FROM events WHERE {condition}"
            wait_until(lambda: index in str(connection.execute(f"EXPLAIN {query}").fetchall()))
            assert connection.execute(query).fetchall() == [(7,)]
        # Once the unique indexes are rebuilt, the table is writable, although the expression of
        # open_hours now fails.
        connection.execute("UPDATE events SET day = day - 400 WHERE id = 1; DROP INDEX open_hours")
    run_tessera("check", env=source.get_environment())
    logs = "".join(source.read_log(node["name"]) for node in source.get_nodes("coordinator"))
    assert "upper_emails" in logs and "open_orders" not in logs
    run_tessera("backup", tmp_path, env=source.get_environment())
    source.kill_nodes()
    target = create_cluster()
    run_tessera("restore", tmp_path, env=target.get_environment())
    with target.open_connection(dbname="released_outdated") as connection:
        assert connection.execute(
            "SELECT id, reloptions, (SELECT count(*) FROM events), datacl::text"
            " FROM options, pg_class, pg_database WHERE relname = 'options' AND datname = %s",
            ["released\nline break"]).fetchall() == [
                (1, ["fillfactor=50"], 300, "{=c/released_lead,released_lead=CTc/released_lead}")]
