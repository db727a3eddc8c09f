"""`tessera restore --table`."""

import shutil

import pytest

from harness.backups import wait_for_restore_step
from integration.backups.archive_support import SMALL_CLUSTER, wait_for_archive

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE DOMAIN amount AS int CHECK (VALUE >= 0);
CREATE FUNCTION double(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
CREATE TABLE customers (id int PRIMARY KEY);
INSERT INTO customers SELECT generate_series(0, 9);
CREATE TABLE orders (id serial PRIMARY KEY, unused text, customer int NOT NULL REFERENCES customers,
                     state state DEFAULT 'open', total amount CHECK (total < 9999),
                     code text UNIQUE, tax int GENERATED ALWAYS AS (total / 10) STORED);
SELECT create_distributed_table('orders', 'customer');
CREATE INDEX ON orders (lower(code)) WHERE state = 'open';
CREATE INDEX doubled ON orders (double(total));
INSERT INTO orders (customer, total, code) SELECT n % 10, n, n FROM generate_series(1, 3000) n;
CREATE SCHEMA "Logs";
CREATE TABLE "Logs".events (id int, note text);
INSERT INTO "Logs".events SELECT n % 100, md5(n::text) FROM generate_series(1, 60000) n"""
CHANGES = [
    "ALTER TABLE orders DROP unused, ADD note text DEFAULT 'none';"
    "UPDATE orders SET state = 'paid', customer = 9 - customer WHERE id % 3 = 0",
    "DELETE FROM orders WHERE id % 2 = 0; ALTER TABLE orders ALTER note TYPE varchar(9)",
    "TRUNCATE orders; INSERT INTO orders (customer, total) VALUES (1, 1)",
]


def fetch_digest(cluster, table):
    return cluster.run_script(f"SELECT count(*), sum(hashtext(t::text)) FROM {table} t")


def restore_table(cluster, directory, name, new_name, *flags, check=True):
    return cluster.run_tool(
        "restore", directory, "--table", name, "--as", new_name, *flags, check=check).stdout


@pytest.fixture(scope="module")
def accident(create_shared_cluster, tmp_path_factory):
    """A cluster that has lost `orders`, its archive, and that table's digest at some times."""
    directory = tmp_path_factory.mktemp("archive")
    cluster = create_shared_cluster(**SMALL_CLUSTER, shards=4)
    cluster.run_script(SCHEMA)
    cluster.run_tool("archive", "start", directory)
    digests = {}
    for script in ["SELECT", *CHANGES]:
        cluster.run_script(script)
        digests[wait_for_archive(cluster)] = fetch_digest(cluster, "orders")
    cluster.run_script("ALTER TABLE orders RENAME TO old_orders; DROP TABLE old_orders;"
                       "ALTER TYPE state ADD VALUE 'new' BEFORE 'open'")
    wait_for_archive(cluster)
    return cluster, directory, digests


@pytest.mark.parametrize("index", range(len(CHANGES) + 1))
def test_table_is_restored_as_it_was(accident, index):
    cluster, directory, digests = accident
    target_time, expected = list(digests.items())[index]
    restore_table(cluster, directory, "orders", f"orders_{index}", "--to-time", target_time)
    assert fetch_digest(cluster, f"orders_{index}") == expected
    cluster.run_script(f"SELECT tessera_check_indexes('orders_{index}')")


def test_copy_has_columns_and_indexes_only(accident):
    cluster, directory, digests = accident
    output = restore_table(cluster, directory, "orders", "copy", "--to-time", next(iter(digests)))
    assert 'index "doubled" is omitted' in output and "has the 3000 rows" in output
    assert cluster.run_script(
        "SELECT string_agg(format_type(atttypid, atttypmod), ' ' ORDER BY attnum),"
        " bool_or(atthasdef) FROM pg_attribute WHERE attrelid = 'copy'::regclass AND attnum > 0"
    ) == "integer text integer state amount text integer|f"
    assert cluster.run_script(
        "SELECT indexname FROM pg_indexes WHERE tablename = 'copy' ORDER BY 1").split() == [
            "copy_code_key", "copy_lower_idx", "copy_pkey"]
    cluster.run_script("INSERT INTO copy (id, customer, state, total) VALUES (0, 77, 'new', 99999)")
    assert 'unique constraint "copy_pkey"' in cluster.run_script(
        "INSERT INTO copy (id, customer) VALUES (0, 78)", check=False)
    # The archive has the restored table too.
    wait_for_archive(cluster)
    restore_table(cluster, directory, "copy", "second_copy")
    assert fetch_digest(cluster, "second_copy") == fetch_digest(cluster, "copy")


def test_refused_restore_creates_nothing(accident):
    cluster, directory, _ = accident
    for name, new_name, message in [
        ("orders", "refused", 'has no table "public.orders" in database "tessera" at'),
        ("state", "refused", "is not a table"), ("a.b.c", "refused", "invalid --table"),
        ("customers", "customers", "already exists"),
        ("customers", "missing.refused", 'schema "missing" does not exist'),
    ]:
        assert message in restore_table(cluster, directory, name, new_name, check=False)
    assert cluster.run_script("SELECT to_regclass('refused')") == ""


def test_restore_reads_only_the_files_of_its_table(accident, tmp_path):
    cluster = accident[0]
    cluster.run_tool("backup", tmp_path / "backup")
    copy = shutil.copytree(tmp_path / "backup", tmp_path / "copy")
    largest_file = max(copy.glob("*.rows"), key=lambda path: path.stat().st_size)
    largest_file.unlink()
    assert f'{largest_file}" is missing' in restore_table(
        cluster, copy, '"Logs".events', "damaged", check=False)
    assert cluster.run_script("""SELECT to_regclass('"Logs".damaged')""") == ""
    restore_table(cluster, copy, "customers", "customer_copy")
    assert fetch_digest(cluster, "customer_copy") == fetch_digest(cluster, "customers")


def test_restore_into_another_cluster_survives_its_restart(accident, start_cluster):
    source, directory, digests = accident
    target = start_cluster(**SMALL_CLUSTER, shards=7)
    target_time, expected = next(iter(digests.items()))
    arguments = (target, directory, "orders", "orders", "--to-time", target_time)
    assert "Create it AS ENUM ('open', 'paid')" in restore_table(*arguments, check=False)
    target.run_script("CREATE TYPE state AS ENUM ('open', 'paid')")
    assert 'column "total" has the base type' in restore_table(*arguments)
    assert fetch_digest(target, "orders") == expected

    with target.start_tool(
            "restore", directory, '--table="Logs".events', "--as=public.events") as restore:
        wait_for_restore_step(target, restore)
        target.kill_nodes("coordinator-1")
        target.start_nodes()
    assert restore.returncode == 0
    assert fetch_digest(target, "events") == fetch_digest(source, '"Logs".events')
    target.run_tool("check")
