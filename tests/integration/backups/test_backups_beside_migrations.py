"""The schema and the rows of a backup come from one snapshot."""

from harness.backups import suspend_backup
from harness.promises import check_equal


def test_backup_has_constraint_newer_than_rows(start_cluster, tmp_path):
    """BAK-1, BAK-2, BAK-3: a backup beside a transaction that deletes duplicates and creates a
    unique index can be restored.
    """
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE TABLE buyers (id int PRIMARY KEY, email text);
        SELECT create_distributed_table('buyers', 'id');
        INSERT INTO buyers VALUES (1, 'a@example.com'), (2, 'a@example.com');"""
    )
    with source.open_connection() as migration:
        migration.execute(
            "BEGIN; DELETE FROM buyers WHERE id = 2; CREATE UNIQUE INDEX ON buyers (email)"
        )
        with suspend_backup(source, tmp_path / "backup"):
            migration.execute("COMMIT")
    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", tmp_path / "backup")
    query = "SELECT count(*), (SELECT count(*) FROM pg_index) FROM buyers"
    check_equal(target.run_script(query), "2|1")


MIGRATION = (
    "ALTER TYPE order_state RENAME VALUE 'paid' TO 'settled';"
    "ALTER TYPE order_state RENAME VALUE 'authorized' TO 'paid'"
)
QUERY = "SELECT enum_range(NULL::order_state), (SELECT array_agg(state ORDER BY id) FROM orders)"


def test_backup_has_enum_labels_newer_than_schema(start_cluster, tmp_path):
    """BAK-1, BAK-2: a backup beside RENAME VALUE has the labels and rows of one point in time."""
    source = start_cluster(workers=3, threads=1)
    source.run_script(
        """
        CREATE TYPE order_state AS ENUM ('open', 'authorized', 'paid');
        CREATE TABLE orders (id int PRIMARY KEY, state order_state);
        INSERT INTO orders VALUES (1, 'open'), (2, 'authorized');"""
    )
    expected_result = source.run_script(QUERY)
    with suspend_backup(source, tmp_path / "backup"):
        source.run_script(MIGRATION)
    target = start_cluster(workers=3, threads=1)
    target.run_tool("restore", tmp_path / "backup")
    check_equal(target.run_script(QUERY), expected_result)
