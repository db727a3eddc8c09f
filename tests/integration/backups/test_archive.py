"""`tessera archive`, and `tessera restore` of an archive."""

import shutil
import subprocess
import time

import pytest

from harness.backups import wait_for_restore_step
from harness.concurrency import wait_until
from harness.preload import build_clock_environment
from harness.programs import run_tessera
from harness.statements import run_statement
from integration.backups.archive_support import (
    SMALL_CLUSTER,
    fetch_time,
    get_archive_status,
    get_refusal,
    wait_for_archive,
    write_key_file,
)

CREATE_ORDERS = """
CREATE TABLE orders (id serial PRIMARY KEY, note text);
SELECT create_distributed_table('orders', 'id');
INSERT INTO orders (note) SELECT md5(generate_series(1, 20000)::text)"""
QUERY = "SELECT count(*), sum(hashtext(note)) FROM orders"
SLOT_COUNT_QUERY = "SELECT count(*) FROM pg_replication_slots"


@pytest.fixture(scope="module")
def stopped_archive(create_shared_cluster, tmp_path_factory):
    """Its directory, and the result of QUERY at each of some times."""
    directory = tmp_path_factory.mktemp("archive")
    source = create_shared_cluster(**SMALL_CLUSTER, shards=4)
    source.run_script(CREATE_ORDERS)
    source.run_tool("archive", "start", directory)
    results = {}
    for statement in [
        "CREATE TEMPORARY TABLE scratch AS TABLE orders; DELETE FROM orders WHERE id % 2 = 0",
        # It exceeds a batch of changes.
        "INSERT INTO orders (note) SELECT repeat(md5(generate_series(1, 60000)::text), 4)",
        "BEGIN; TRUNCATE orders; COPY orders (note) FROM STDIN;\n" + "loaded\n" * 70000
        + "\\.\nUPDATE orders SET note = id WHERE id % 1000 = 0; COMMIT",
    ]:
        source.run_script(statement)
        results[wait_for_archive(source)] = source.run_script(QUERY)
    source.run_script("DELETE FROM orders WHERE id % 5 = 0")
    results[None] = source.run_script(QUERY)
    source.run_tool("archive", "stop")
    assert get_archive_status(source) == {"state": "stopped"}
    assert source.run_script(SLOT_COUNT_QUERY) == "0"
    assert "has a gap" not in source.read_log("coordinator-1")
    source.kill_nodes()
    return directory, results


@pytest.mark.parametrize("index", range(4))
def test_restore_to_a_time(stopped_archive, start_cluster, index):
    directory, results = stopped_archive
    target_time, expected = list(results.items())[index]
    target = start_cluster(**SMALL_CLUSTER, shards=index + 3)
    target.run_tool("restore", directory, *(["--to-time", target_time] if target_time else []))
    assert target.run_script(QUERY) == expected
    target.run_script("INSERT INTO orders (note) VALUES ('new'); CREATE TABLE scratch (id int)")


def test_times_outside_the_archive_are_refused(stopped_archive):
    directory, results = stopped_archive
    for text in ("2001-01-01", "2200-01-01 00:00+02"):
        assert "cannot be restored to" in get_refusal(directory, "--to-time", text)
    assert "outside any archive" in get_refusal(directory, "--to-time=infinity")
    assert "invalid input syntax" in get_refusal(directory, "--to-time=noon")
    run_tessera("restore", "--verify-only", directory, "--to-time", next(iter(results)))


@pytest.mark.parametrize("pattern, index", [
    ("archive", 0), ("*.base", 0), ("*.rows", 0), ("*.changes", 0), ("*.changes", 2),
    ("*.changes", -1)])
@pytest.mark.parametrize("damage", ["missing", "changed"])
def test_damaged_archive_is_refused_by_name(stopped_archive, tmp_path, pattern, index, damage):
    directory = shutil.copytree(stopped_archive[0], tmp_path / "copy")
    # The load has replaced the table of the base backup, so its files are the last ones.
    path = sorted(directory.glob(pattern))[-1 if pattern == "*.rows" else index]
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    if damage == "missing":
        path.unlink()
    assert f'{path}" is {"missing" if damage == "missing" else "damaged"}' in get_refusal(directory)


def test_damaged_newest_manifest_permits_earlier_times(stopped_archive, tmp_path):
    directory = shutil.copytree(stopped_archive[0], tmp_path / "copy")
    path = max(directory.glob("*.changes"))
    path.write_bytes(path.read_bytes()[:-1])
    result = run_tessera(
        "restore", "--verify-only", directory, "--to-time", next(iter(stopped_archive[1])))
    assert f'Warning: backup file "{path}" is damaged' in result.stderr


def test_only_a_superuser_drops_the_slot_of_an_archive(start_cluster, tmp_path):
    source = start_cluster(**SMALL_CLUSTER, shards=2)
    source.run_script("CREATE ROLE feed REPLICATION")
    source.run_tool("archive", "start", tmp_path)
    name = source.run_script("SELECT slot_name FROM pg_replication_slots")
    assert "must be superuser to drop the replication slot" in source.run_script(
        f"SET ROLE feed; SELECT pg_drop_replication_slot('{name}')", check=False)
    assert source.run_script("SELECT slot_name FROM pg_replication_slots") == name


def test_interrupted_restore_continues(stopped_archive, start_cluster):
    directory, results = stopped_archive
    target = start_cluster(**SMALL_CLUSTER, shards=8)
    # The OIDs that the coordinator reserves here must not be those of the source.
    target.run_script("CREATE TABLE probe (id int); DROP TABLE probe")
    with target.start_tool("restore", "--jobs=2", directory) as restore:
        wait_until(lambda: int(target.run_script("SELECT txid_current()")) >> 41 > 2048)
        wait_for_restore_step(target, restore)
        restore.kill()
    if target.run_script("SELECT to_regclass('orders') IS NULL") == "t":
        result = target.run_tool("restore", directory, "--to-time", next(iter(results)),
                                 check=False)
        assert "another backup or time has begun" in result.stdout
        target.run_tool("restore", directory)
    assert target.run_script(QUERY) == results[None]
    target.run_script("".join(f"CREATE TABLE t{index} (id serial);" for index in range(20)))
    assert target.run_script("SELECT count(*) - count(DISTINCT oid) FROM pg_class") == "0"


def test_destroyed_cluster_loses_only_its_last_seconds(start_cluster, tmp_path):
    """TX-3: also the ids of the transactions that are lost have no status, and are not reused."""
    source, target = (start_cluster(**SMALL_CLUSTER) for _ in range(2))
    source.run_script("CREATE TABLE payments (id bigint)")
    source.run_tool("archive", "start", tmp_path)
    session, ids = source.open_session(), []
    end_time = time.monotonic() + 1
    while time.monotonic() < end_time:
        ids.append(session.fetch_value("INSERT INTO payments VALUES (txid_current()) RETURNING id"))
    wait_for_archive(source)
    last_id = session.fetch_value("INSERT INTO payments VALUES (txid_current()) RETURNING id")
    source.kill_nodes()
    target.run_tool("restore", tmp_path)
    assert target.run_script(
        f"SELECT count(*), txid_status({ids[0]}), txid_status({last_id}),"
        f" txid_current() > {last_id} FROM payments WHERE id <> {last_id}") == f"{len(ids)}|||t"


def test_archive_continues_after_a_restart_and_an_outage(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    source, target = (start_cluster(**SMALL_CLUSTER) for _ in range(2))
    source.run_script(CREATE_ORDERS)
    source.run_tool("archive", "start", directory)
    directory.rename(tmp_path / "unmounted")
    wait_until(lambda: get_archive_status(source)["state"] == "failing")
    assert f'{directory}/archive" is missing' in get_archive_status(source)["error"]
    wait_until(lambda: source.read_metric("coordinator-1", "tessera_archive_is_failing") == 1)
    source.run_script("DELETE FROM orders WHERE id > 100")
    target_time, expected = fetch_time(source), source.run_script(QUERY)
    time.sleep(1)
    source.run_script("DROP TABLE orders")
    source.kill_nodes()
    (tmp_path / "unmounted").rename(directory)
    source.start_nodes()
    wait_for_archive(source)
    status = get_archive_status(source)
    assert (status["state"], status["gap_start_time"]) == ("running", None)
    target.run_tool("restore", directory, "--to-time", target_time)
    assert target.run_script(QUERY) == expected


def test_lost_changes_leave_a_gap(start_cluster, tmp_path):
    source = start_cluster(**SMALL_CLUSTER)
    source.run_script(CREATE_ORDERS)
    source.run_tool("archive", "start", tmp_path)
    results = {wait_for_archive(source): source.run_script(QUERY)}
    source.run_script("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    gap_time = fetch_time(source)
    source.run_script("DELETE FROM orders WHERE id > 100")
    wait_until(lambda: get_archive_status(source)["gap_end_time"])
    status = get_archive_status(source)
    assert status["gap_start_time"] < gap_time < status["gap_end_time"]
    assert "has a gap" in source.read_log("coordinator-1")
    assert "and after a gap" in get_refusal(tmp_path, "--to-time", gap_time)
    results[wait_for_archive(source)] = source.run_script(QUERY)
    for target_time, expected in results.items():
        target = start_cluster(**SMALL_CLUSTER)
        target.run_tool("restore", tmp_path, "--to-time", target_time)
        assert target.run_script(QUERY) == expected


def test_retention_deletes_old_files(start_cluster, tmp_path):
    source, target = (start_cluster(**SMALL_CLUSTER) for _ in range(2))
    source.run_script(CREATE_ORDERS)
    source.run_tool("archive", "start", tmp_path, "--retention=3s", "--base-interval=2s")
    first_time, first_files = fetch_time(source), list(tmp_path.glob("*-*"))
    source.run_script("DELETE FROM orders WHERE id > 15000")
    deletion_time = fetch_time(source)
    wait_until(lambda: not any(path.exists() for path in first_files))
    wait_until(lambda: get_archive_status(source)["first_restorable_time"] > deletion_time)
    source.run_tool("archive", "stop")
    error = get_refusal(tmp_path, "--to-time", first_time)
    oldest_time = error.split("it has ")[1].split(" to ")[0]
    target.run_tool("restore", tmp_path, "--to-time", oldest_time)
    assert target.run_script(QUERY) == source.run_script(QUERY)


@pytest.mark.parametrize("command", [["backup"], ["archive", "start"]], ids=["backup", "archive"])
def test_encrypted_files_need_their_key(start_cluster, tmp_path, command):
    directory, key_flag = tmp_path / "files", write_key_file(tmp_path / "key")
    source, target = (start_cluster(**SMALL_CLUSTER) for _ in range(2))
    source.run_script(CREATE_ORDERS)
    source.run_tool(*command, directory, key_flag)
    source.run_tool("archive", "stop")
    cluster_name = source.read_cluster_name().encode()
    assert not any(cluster_name in path.read_bytes() for path in directory.iterdir())
    assert "is encrypted; pass its key" in get_refusal(directory)
    assert "another key" in get_refusal(directory, write_key_file(tmp_path / "other"))
    target.run_tool("restore", directory, key_flag)
    assert target.run_script(QUERY) == source.run_script(QUERY)


@pytest.mark.parametrize("node_name", ["worker-1", "coordinator-1"])
def test_time_is_that_of_the_median_coordinator(start_cluster, tmp_path, node_name):
    """One wall clock is an hour ahead. A worker's moves all commit timestamps too."""
    source = start_cluster(build_clock_environment(tmp_path, node_name, 3_600_000),
                           **SMALL_CLUSTER | {"coordinators": 3})
    session = source.open_session(1)
    session.fetch_value("CREATE TABLE ticks AS SELECT 0 id; SELECT 1")
    source.run_tool("archive", "start", tmp_path / "archive")
    times = []
    for index in range(1, 4):
        time.sleep(0.3)
        times.append(session.fetch_value("SELECT now()::text"))
        time.sleep(0.3)
        session.fetch_value(f"INSERT INTO ticks VALUES ({index}) RETURNING id")
    source.run_tool("archive", "stop")
    target = start_cluster(**SMALL_CLUSTER)
    target.run_tool("restore", tmp_path / "archive", "--to-time", times[1])
    assert target.run_script("SELECT max(id) FROM ticks") == "1"


def test_archive_refuses_unsuitable_requests(stopped_archive, start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)

    def get_error(*arguments):
        result = cluster.run_tool(*arguments, check=False)
        assert result.returncode != 0
        return result.stdout

    (tmp_path / "file").touch()
    assert "is not empty" in get_error("archive", "start", tmp_path)
    assert "is the archive of cluster" in get_error("archive", "start", stopped_archive[0])
    assert "invalid URL" in get_error("archive", "start", "ftp://127.0.0.1/archive")
    assert "--retention" in get_error("archive", "start", tmp_path / "a", "--retention=1y")
    assert cluster.run_script(SLOT_COUNT_QUERY) == "0"
    for _ in range(2):
        cluster.run_tool("archive", "start", tmp_path / "a")
    assert "stop it first" in get_error("archive", "start", tmp_path / "b")
    cluster.run_script("CREATE TABLE orders (id int)")
    cluster.run_tool("backup", tmp_path / "backup")
    assert "needs an archive" in get_refusal(tmp_path / "backup", "--to-time=now")
    cluster.create_role("clerk")
    clerk = cluster.open_role_connection("clerk")
    assert run_statement(clerk, "SELECT tessera_backup_request('')") == "42501"
    assert run_statement(clerk, "SELECT state, url FROM tessera_archive") == [("running", None)]
    cluster.run_script("DROP ROLE clerk; DROP TABLE orders")
    assert "needs a new cluster" in get_error("restore", tmp_path / "backup")


def test_archive_has_transactions_that_spill(start_cluster, tmp_path):
    source = start_cluster(**SMALL_CLUSTER, shards=3, memory_mib=256)
    source.run_script(CREATE_ORDERS)
    source.run_tool("archive", "start", tmp_path, "--base-interval=2s")
    insertion = "INSERT INTO orders (note) SELECT repeat(md5(generate_series(1, 150000)::text), 8)"
    with source.open_connection() as connection:
        connection.execute(f"BEGIN; {insertion}; SAVEPOINT kept; {insertion}; ROLLBACK TO kept")
        connection.execute("UPDATE orders SET note = id WHERE id % 2 = 0")
        results = {wait_for_archive(source): source.run_script(QUERY)}
        connection.execute("COMMIT")
    results[fetch_time(source)] = source.run_script(QUERY)
    source.run_tool("archive", "stop")
    for target_time, expected in results.items():
        target = start_cluster(**SMALL_CLUSTER)
        target.run_tool("restore", tmp_path, "--to-time", target_time)
        assert target.run_script(QUERY) == expected


@pytest.mark.namespaces
def test_archive_catches_up_after_its_disk_was_full(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    directory.mkdir()
    mount_command = ["mount", "-t", "tmpfs", "tmpfs", directory, "-o"]
    subprocess.run([*mount_command, "size=1m"], check=True)
    source, target = (start_cluster(**SMALL_CLUSTER) for _ in range(2))
    source.run_script(CREATE_ORDERS)
    source.run_tool("archive", "start", directory)
    source.run_script("INSERT INTO orders (note) SELECT md5(generate_series(-60000, 0)::text)")
    wait_until(lambda: "No space left" in (get_archive_status(source)["error"] or ""))
    source.run_script("DELETE FROM orders WHERE id % 3 = 0")
    run_tessera("restore", "--verify-only", directory)
    subprocess.run([*mount_command, "remount,size=64m"], check=True)
    wait_for_archive(source)
    target.run_tool("restore", directory)
    assert target.run_script(QUERY) == source.run_script(QUERY)


def test_archive_belongs_to_one_cluster_of_a_name(start_cluster, tmp_path):
    """A second cluster would replace the latest point, and expire the files of the first."""
    cluster = start_cluster(**SMALL_CLUSTER)
    for _ in range(2):
        cluster.run_tool("archive", "start", tmp_path)
        cluster.run_tool("archive", "stop")
    name, nodes = cluster.read_cluster_name(), cluster.get_nodes()
    cluster.kill_nodes()
    for node in nodes:
        shutil.rmtree(cluster.directory / node["name"], ignore_errors=True)
    cluster.start_nodes()
    assert cluster.read_cluster_name() == name
    result = cluster.run_tool("archive", "start", tmp_path, check=False)
    assert result.returncode == 1 and "another one with the same name" in result.stdout


def test_feed_can_have_the_slot_name_of_an_archive(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    with cluster.open_connection(replication="database") as connection:
        connection.execute("CREATE_REPLICATION_SLOT tessera_archive_feed LOGICAL pgoutput")
    cluster.run_tool("archive", "start", tmp_path)
    cluster.run_tool("archive", "stop")
    assert cluster.run_script(SLOT_COUNT_QUERY) == "1"


def test_stop_fails_if_commits_are_not_stored(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run_tool("archive", "start", tmp_path / "archive")
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    wait_until(lambda: get_archive_status(cluster)["state"] == "failing")
    result = cluster.run_tool("archive", "stop", check=False)
    assert result.returncode == 1 and "lacks the latest commits" in result.stdout
    assert get_archive_status(cluster) == {"state": "stopped"}
