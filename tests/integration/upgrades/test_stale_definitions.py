"""Definitions that release 0.4 stored as text, or with a stale bound form, get their meaning.

released_data/stale_definitions/create_archive makes the archives.
"""

import re
import subprocess

import pytest

from harness.promises import check_equal, known_bug
from integration.upgrades.test_released_data import DIRECTORY, start_archived_cluster

ARCHIVE_DIRECTORY = DIRECTORY / "stale_definitions"

pytestmark = pytest.mark.xdist_group("archived_ports")


def check_bodies(cluster):
    output = cluster.run_script(
        """
        ALTER TABLE shop.holds ADD owner_id int;
        UPDATE shop.holds SET owner_id = buyer_id;
        CALL shop.release_hold(20);
        SELECT array_agg(id ORDER BY id) FROM shop.holds;
        ALTER SEQUENCE shop.numbers RENAME TO serials;
        ALTER TYPE shop.level RENAME VALUE 'low' TO 'minimal';
        INSERT INTO shop.alerts VALUES ('minimal') RETURNING *;
        SELECT shop.get_opening(), shop.get_note(), shop.get_label();
        SELECT rolsuper FROM pg_roles WHERE rolname = 'clerk';""",
        check=False,
    )
    check_equal(output.splitlines(), [
        "{1,3}",
        "minimal|7",
        "60|a'; ALTER ROLE clerk SUPERUSER; --|a'; END; ALTER ROLE clerk SUPERUSER; SELECT '",
        "f",
    ])


def check_literals(cluster):
    """Literals get the time of the upgrade, and the settings of the routine and of its owner."""
    output = cluster.run_script(
        """
        SET timezone = 'UTC';
        SELECT shop.is_expired('2020-01-01'), shop.get_cutoff(), shop.get_utc_cutoff(),
            shop.take_plan_number(), shop.is_even(4);""",
        check=False,
    )
    check_equal(output.splitlines(), ["t|2026-01-31 18:00:00+00|2026-02-01 03:00:00+00|500|t"])


def check_trigger_fields(cluster):
    """(NEW).name in a condition follows its column."""
    output = cluster.run_script(
        """
        ALTER TABLE shop.moves DROP amount;
        ALTER TABLE shop.moves ALTER note TYPE varchar;
        ALTER TABLE shop.moves RENAME amount TO total;
        ALTER TABLE shop.moves RENAME fee TO amount;
        INSERT INTO shop.moves VALUES (200, 1, 'a'), (300, 1, 'b'), (1, 200, 'c'),
            (200, 200, '("new")."fee"');
        SELECT count(*) FROM shop.large_moves;""",
        check=False,
    )
    check_equal((output.count("ERROR"), output.splitlines()[-1]), (2, "2"))


def test_stale_definitions_are_bound_again(create_cluster, tmp_path):
    """UPG-4, TRG-1, TYPE-1, PROC-1: an upgrade repairs the stored forms and binds the bodies."""
    cluster = start_archived_cluster(create_cluster, ARCHIVE_DIRECTORY / "data.tar.xz")
    output = cluster.run_script(
        """
        UPDATE shop.orders SET cents = 100 * id;
        TABLE shop.refunds;
        INSERT INTO shop.reviews VALUES ('(5,high)') RETURNING *;
        INSERT INTO shop.payouts DEFAULT VALUES RETURNING *;
        SELECT pg_get_function_sqlbody('shop.get_fee'::regproc);""",
        check=False,
    )
    # The last body no longer binds.
    check_equal(
        output.splitlines(), ["2", "(5,high)", "EUR", "RETURN (SELECT fee FROM shop.rates)"])
    check_bodies(cluster)
    check_literals(cluster)
    check_trigger_fields(cluster)
    output = cluster.run_script(
        "INSERT INTO shop.open_orders VALUES (3); SELECT min(id) FROM shop.refunds", check=False)
    check_equal(output, "0")
    logs = "".join(cluster.read_log(name) for name in cluster.list_nodes("coordinator"))
    check_equal(
        set(re.findall(r"shop\.(\w+)\S* has a literal that no longer follows", logs)),
        {"get_cutoff", "get_opening", "get_utc_cutoff", "is_even", "take_number",
         "take_plan_number"})
    cluster.run_tool("backup", tmp_path / "backup")


@known_bug
def test_view_keeps_field_that_0_4_has_exposed(create_cluster):
    """UPG-4, DDL-6: a view does not see a field that its function's type has gained under 0.4."""
    cluster = start_archived_cluster(create_cluster, ARCHIVE_DIRECTORY / "data.tar.xz")
    check_equal(cluster.run_script("TABLE shop.part_labels"), "outer")


@known_bug
def test_backup_of_0_4_calls_later_overload(cluster, tmp_path):
    """BAK-2: a restored view calls the function that it has called in the source."""
    subprocess.run(["tar", "--extract", "--file", ARCHIVE_DIRECTORY / "backup.tar.xz"],
                   cwd=tmp_path, check=True)
    cluster.run_tool("restore", tmp_path / "full")
    check_equal(cluster.run_script("SELECT DISTINCT * FROM shop.hold_ids"), "numeric")


def test_backup_with_raw_bodies_restores(cluster, tmp_path):
    """SEC-4, BAK-2: no literal of a body in a backup of 0.4 runs as a statement."""
    subprocess.run(["tar", "--extract", "--file", ARCHIVE_DIRECTORY / "backup.tar.xz"],
                   cwd=tmp_path, check=True)
    restore = cluster.run_tool("restore", tmp_path / "full", check=False)
    print(restore.stdout)
    check_bodies(cluster)
    check_literals(cluster)
    check_equal(restore.returncode, 0)
    check_equal(re.findall(r"VERIFY tessera: view (\S+)", restore.stdout), ["shop.hold_ids"])
