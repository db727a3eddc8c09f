"""`tessera backup`, `tessera restore` and `tessera check`."""

import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.backups import suspend_backup, wait_for_restore_step
from harness.concurrency import wait_until
from harness.programs import TESSERA_BINARY, run_tessera
from harness.psql_script import run_script

SCRIPT_DIRECTORY = Path(__file__).parents[1] / "upgrades/released_data"
AUDIT_SCRIPT = (Path(__file__).parents[3] / "workload/audit.sql").read_text()
EXTRA_OBJECTS = r"""
CREATE ROLE clerk LOGIN PASSWORD 'secret';
GRANT SELECT ON samples TO clerk;
REVOKE CONNECT ON DATABASE released_other FROM PUBLIC;
REVOKE TEMPORARY ON DATABASE tessera FROM PUBLIC;
CREATE TABLE "odd 'name"";" ("a,b" text, size int);
INSERT INTO "odd 'name"";" VALUES (E'tab\t\\.\nline', -1), (NULL, 1);
ALTER TABLE "odd 'name"";" ADD CONSTRAINT positive CHECK (size > 0) NOT VALID, OWNER TO clerk;
COMMENT ON CONSTRAINT positive ON "odd 'name"";" IS 'Old rows violate it';
CREATE DATABASE "host=x 'y'";
CREATE TABLE digests AS SELECT md5(generate_series(1, 5000)::text);
"""
DESCRIPTION_SCRIPT = r"""
SELECT table_name::text, table_type, command FROM tessera_tables ORDER BY 1;
SELECT datname, item::text FROM pg_database LEFT JOIN unnest(datacl) item ON true ORDER BY 1, 2;
SELECT * FROM "odd 'name"";" ORDER BY size;
\dt
\dp
\d+ shop.orders
"""


@pytest.fixture(scope="module")
def backup_directory(shared_cluster, tmp_path_factory):
    environment = shared_cluster.get_environment()
    output = run_script((SCRIPT_DIRECTORY / "schema.sql").read_text() + EXTRA_OBJECTS, environment)
    assert not [line for line in output if "ERROR" in line]
    directory = tmp_path_factory.mktemp("backup")
    run_tessera("backup", directory, env=environment)
    return directory


def test_restore_keeps_every_kind_of_object(shared_cluster, create_cluster, backup_directory):
    target = create_cluster(workers=3, shards=7)
    run_tessera("restore", backup_directory, env=target.get_environment())
    script = DESCRIPTION_SCRIPT + (SCRIPT_DIRECTORY / "checks.sql").read_text()
    assert run_script(script, target.get_environment()) == run_script(
        script, shared_cluster.get_environment())
    with target.open_connection(user="clerk", password="secret") as connection:
        assert connection.execute("SELECT count(*) FROM samples").fetchone() == (2,)
    result = run_tessera("restore", backup_directory, env=target.get_environment(), check=False)
    assert "a restore needs a new cluster" in result.stderr


SWAP_TABLES = "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b"
CREATE_TABLES = "CREATE TABLE a AS SELECT 1 id; CREATE TABLE b AS SELECT 2 id"


def restore_tables(create_cluster, tmp_path):
    target = create_cluster()
    run_tessera("restore", tmp_path / "backup", env=target.get_environment())
    with target.open_connection() as connection:
        return connection.execute("SELECT a.id, b.id FROM a, b").fetchall()


@pytest.mark.parametrize("migration", [
    SWAP_TABLES, "DROP TABLE a, b", "TRUNCATE a; ALTER TABLE b ALTER id TYPE bigint USING 7",
    "SELECT create_distributed_table('a', 'id'); ALTER TABLE b ADD note text; DELETE FROM b"])
def test_ddl_neither_waits_for_a_backup_nor_changes_it(
        cluster, create_cluster, tmp_path, migration):
    cluster.run_script(CREATE_TABLES)
    with suspend_backup(cluster, tmp_path / "backup") as output:
        cluster.run_script(f"SET lock_timeout = '20s'; {migration}; VACUUM")
    assert "Starting again" not in "".join(output)
    assert cluster.run_script("SELECT count(*) FROM pg_replication_slots") == "0"
    assert restore_tables(create_cluster, tmp_path) == [(1, 2)]


def test_backup_does_not_wait_for_a_migration(cluster, create_cluster, tmp_path):
    cluster.run_script(CREATE_TABLES)
    with cluster.open_connection() as migration, migration.transaction():
        migration.execute(f"SELECT create_distributed_table('a', 'id'); {SWAP_TABLES}")
        cluster.run_tool("backup", tmp_path / "backup")
    assert restore_tables(create_cluster, tmp_path) == [(1, 2)]


def test_backup_succeeds_beside_repeated_rewrites(cluster, tmp_path):
    with cluster.open_connection() as connection, ThreadPoolExecutor() as executor:
        connection.execute("CREATE TABLE a AS SELECT 1 id")
        backup = executor.submit(run_tessera, "backup", tmp_path, env=cluster.get_environment())
        calls = ["create_distributed_table('a', 'id')", "undistribute_table('a')"]
        while not backup.done():
            connection.execute(f"SELECT {calls[0]}")
            calls.reverse()
    assert backup.result().returncode == 0


def test_schema_cannot_take_the_name_of_one_that_backups_omit(shared_cluster):
    with shared_cluster.open_connection() as connection:
        with pytest.raises(psycopg.errors.DuplicateSchema):
            connection.execute("CREATE SCHEMA s; ALTER SCHEMA s RENAME TO information_schema")


def test_backup_starts_again_after_losing_its_slot(cluster, create_cluster, tmp_path):
    cluster.run_script(CREATE_TABLES)
    with suspend_backup(cluster, tmp_path / "backup") as output:
        cluster.run_script("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
        wait_until(lambda: cluster.run_script("SELECT count(*) FROM pg_replication_slots") == "0")
        cluster.run_script("DROP TABLE a; CREATE TABLE a AS SELECT 3 id")
    assert "Starting again" in "".join(output)
    assert restore_tables(create_cluster, tmp_path) == [(3, 2)]


def test_backup_ignores_later_changes(cluster, create_cluster, tmp_path):
    query = """SELECT enum_range(NULL::state)::text, history::text, numbers.last_value,
        (SELECT last_value FROM dropped), has_table_privilege('clerk', 'orders', 'SELECT'),
        (SELECT count(*) FROM pg_index) FROM orders, numbers"""
    with cluster.open_connection() as connection:
        connection.execute("""
            CREATE TYPE state AS ENUM ('open', 'paid'); CREATE ROLE clerk;
            CREATE SEQUENCE numbers START 70; CREATE SEQUENCE dropped START 9;
            CREATE TABLE orders AS SELECT nextval('numbers'), '{open,paid}'::state[] history
            FROM generate_series(1, 2);
            GRANT SELECT ON orders TO clerk""")
        expected_rows = connection.execute(query).fetchall()
        with suspend_backup(cluster, tmp_path / "backup") as output:
            result = run_tessera("backup", tmp_path / "backup", env=cluster.get_environment(),
                                 check=False)
            assert "in use by another backup" in result.stderr
            connection.execute("""
                DELETE FROM orders WHERE nextval = 70; CREATE UNIQUE INDEX ON orders (history);
                SELECT setval('numbers', 1); DROP SEQUENCE dropped;
                ALTER ROLE clerk RENAME TO former_clerk;
                ALTER TYPE state RENAME VALUE 'paid' TO 'settled';
                ALTER TYPE state RENAME VALUE 'open' TO 'paid'""")
    assert "Starting again" not in "".join(output)
    target = create_cluster()
    run_tessera("restore", tmp_path / "backup", env=target.get_environment())
    with target.open_connection() as connection:
        assert connection.execute(query).fetchall() == expected_rows


def test_backup_directory_is_private(shared_cluster, tmp_path):
    tmp_path.chmod(0o755)
    run_tessera("backup", tmp_path, env=shared_cluster.get_environment())
    assert tmp_path.stat().st_mode & 0o777 == 0o700


def test_backup_needs_no_temporary_directory(shared_cluster, tmp_path):
    environment = {**shared_cluster.get_environment(), "TMPDIR": str(tmp_path / "missing")}
    run_tessera("backup", tmp_path, env=environment)
    assert (tmp_path / "manifest").exists()


def test_backup_does_not_overwrite_files(shared_cluster, backup_directory):
    environment = shared_cluster.get_environment()
    result = run_tessera("backup", backup_directory, env=environment, check=False)
    assert "is not empty" in result.stderr


@pytest.mark.parametrize("pattern", ["manifest", "*.rows", "manifest.json", "00000008.zst"])
@pytest.mark.parametrize("damage", ["missing", "truncated", "changed"])
def test_damaged_backup_is_refused_by_name(backup_directory, tmp_path, pattern, damage):
    """The last two patterns are files of release 0.3."""
    shutil.copytree(backup_directory, tmp_path / "current")
    subprocess.run(["tar", "--extract", "--file", SCRIPT_DIRECTORY / "backups/0.3.tar.xz",
                    "./full"], cwd=tmp_path, check=True)
    path = next(tmp_path.glob(f"*/{pattern}"))
    contents = path.read_bytes()
    if damage == "missing":
        path.unlink()
    elif damage == "truncated":
        path.write_bytes(contents[:-5])
    else:
        path.write_bytes(contents.replace(b"samples", b"simples")[:-1] + bytes([contents[-1] ^ 1]))
    result = run_tessera("restore", "--verify-only", path.parent, check=False)
    assert result.returncode == 1 and path.name in result.stderr


def test_backup_under_load_and_moves_passes_the_audit(create_cluster, tmp_path):
    source = create_cluster()
    environment = source.get_environment()
    run_tessera("bench", "load", "--buyers=20000", "--listings=100", "--sellers=10",
                env=environment)
    is_finished = threading.Event()

    def move_shards():
        with source.open_connection() as connection:
            move_count = 0
            while not is_finished.is_set():
                connection.execute("SELECT tessera_move_shard(%s, %s)",
                                   [move_count % 7, f"worker-{move_count % 4 + 1}"])
                move_count += 1

    command = [TESSERA_BINARY, "bench", "run", "--clients=8", "--rate=500", "--duration=600"]
    with subprocess.Popen(command, env=environment) as load, ThreadPoolExecutor() as pool:
        mover = pool.submit(move_shards)
        try:
            with source.open_connection() as connection:
                wait_until(lambda: connection.execute("SELECT 1 FROM inventory WHERE sold > 30")
                           .fetchone())
            run_tessera("backup", tmp_path / "full", env=environment)
            output = run_tessera("check", env=environment).stdout
            assert "ok     tessera.public.orders: replicas" in output
            run_tessera("backup", "--base", tmp_path / "full", tmp_path / "incremental",
                        env=environment)
        finally:
            is_finished.set()
            load.kill()
    mover.result()
    source.kill_nodes()

    target = create_cluster(workers=5, shards=16)
    command = [TESSERA_BINARY, "restore", "--jobs=2", tmp_path / "incremental"]
    with subprocess.Popen(command, env=target.get_environment()) as restore:
        wait_for_restore_step(target, restore)
        target.kill_nodes("worker-2")
    assert restore.returncode == 0
    script = f"\\set sellers 10\n{AUDIT_SCRIPT}"
    assert run_script(script, target.get_environment())[-1] == "0|0"
    with target.open_connection() as connection:
        query = "SELECT count(*) FILTER (WHERE order_id < 100), count(*) > 100000 FROM orders"
        assert connection.execute(query).fetchone() == (100000, True)


def load_documents(connection):
    connection.execute("""
        CREATE TABLE documents (id int PRIMARY KEY, body text);
        SELECT create_distributed_table('documents', 'id');
        INSERT INTO documents SELECT id, repeat(md5(id::text), 8)
        FROM generate_series(2, 80000, 2) id
    """)


def assert_restored_documents(create_cluster, connection, *restore_arguments):
    target = create_cluster(workers=3, shards=3)
    run_tessera("restore", *restore_arguments, env=target.get_environment())
    query = "SELECT count(*), md5(string_agg(id || body, '' ORDER BY id)) FROM documents"
    with target.open_connection() as restored:
        assert restored.execute(query).fetchone() == connection.execute(query).fetchone()


def count_row_bytes(directory):
    return sum(path.stat().st_size for path in directory.iterdir())


def test_incremental_backup_stores_only_differences(create_cluster, tmp_path):
    source = create_cluster(shards=2)
    environment = source.get_environment()
    full, incremental = tmp_path / "full", tmp_path / "incremental"
    with source.open_connection() as connection:
        load_documents(connection)
        run_tessera("backup", full, env=environment)
        connection.execute("""
            UPDATE documents SET body = 'changed' WHERE id % 500 = 0 OR id > 79990;
            DELETE FROM documents WHERE id BETWEEN 10000 AND 45000;
            INSERT INTO documents SELECT id, 'new' FROM generate_series(1, 80000, 400) id
        """)
        run_tessera("backup", "--base", full, incremental, env=environment)
        assert count_row_bytes(incremental) < count_row_bytes(full) / 10
        result = run_tessera("backup", "--base", incremental, tmp_path / "third", env=environment,
                             check=False)
        assert "needs a full backup" in result.stderr

        moved = full.rename(tmp_path / "moved")
        run_tessera("backup", full, env=environment)
        result = run_tessera("restore", "--verify-only", incremental, check=False)
        assert result.returncode == 1 and "full/manifest" in result.stderr
        assert_restored_documents(create_cluster, connection, "--base", moved, incremental)


def test_backup_continues_after_a_worker_is_killed(create_cluster, tmp_path):
    source = create_cluster(shards=32)
    with source.open_connection() as connection:
        load_documents(connection)
        with suspend_backup(source, "--jobs=1", tmp_path) as output:
            source.kill_nodes("worker-2")
        assert "Starting again" not in "".join(output)
        assert_restored_documents(create_cluster, connection, tmp_path)


def test_copy_reads_one_shard(cluster):
    with cluster.open_connection() as connection:
        connection.execute("""
            CREATE TABLE local AS SELECT 1 id;
            CREATE TABLE numbers (id int PRIMARY KEY);
            SELECT create_distributed_table('numbers', 'id');
            INSERT INTO numbers SELECT generate_series(1, 200)
        """)
        with connection.cursor().copy("COPY numbers TO STDOUT (SHARD 3)") as copy:
            copied_rows = list(copy.rows())
        assert copied_rows == connection.execute(
            "SELECT id::text FROM generate_series(1, 200) id"
            " WHERE get_shard_id_for_distribution_column('numbers', id) = 3").fetchall() != []
        for command, sqlstate in [("numbers TO STDOUT (SHARD 9999)", "22023"),
                                  ("numbers TO STDOUT (SHARD 'x')", "22023"),
                                  ("numbers FROM STDIN (SHARD 0)", "0A000"),
                                  ("local TO STDOUT (SHARD 0)", "0A000"),
                                  ("pg_class TO STDOUT (SHARD 0)", "0A000"),
                                  ("(TABLE numbers) TO STDOUT (SHARD 0)", "0A000")]:
            with pytest.raises(psycopg.Error) as error:
                connection.execute(f"COPY {command}")
            assert error.value.sqlstate == sqlstate
