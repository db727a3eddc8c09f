"""Row security policies across coordinators, backups and dumps."""

import pytest

from harness.postgres_server import POSTGRES_BINARY_DIRECTORY
from harness.programs import run_program

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, tenant int, flags bit(3) DEFAULT B'101');
CREATE TABLE members (member name, tenant int);
SELECT create_distributed_table('orders', 'id');
INSERT INTO orders SELECT id, id % 2 FROM generate_series(1, 10) id;
INSERT INTO members VALUES ('tenant', 1);
GRANT ALL ON orders, members TO PUBLIC;
ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON orders TO tenant
    USING (tenant IN (SELECT tenant FROM members WHERE member = current_user));
CREATE POLICY small ON orders AS RESTRICTIVE FOR SELECT USING (id < 8)
"""


def test_cached_plans_follow_changes_on_another_coordinator(cluster):
    cluster.create_role("tenant")
    admin = cluster.open_connection()
    admin.execute(f"""{SCHEMA}; CREATE ROLE auditor;
        CREATE POLICY audit ON orders TO auditor USING (true);
        CREATE FUNCTION count_order() RETURNS bigint LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM orders WHERE id = 2); END'""")
    tenant = cluster.open_role_connection("tenant", coordinator_index=1)
    for statement, expected_count in [
        ("GRANT auditor TO tenant", 1), ("ALTER ROLE tenant NOINHERIT", 0),
        ("ALTER ROLE tenant BYPASSRLS", 1), ("ALTER ROLE tenant NOBYPASSRLS", 0),
        ("ALTER POLICY audit ON orders TO tenant", 1), ("DROP POLICY audit ON orders", 0),
        ("ALTER TABLE orders OWNER TO tenant, NO FORCE ROW LEVEL SECURITY", 1),
        ("REASSIGN OWNED BY tenant TO auditor", 0),
    ]:
        admin.execute(statement)
        for query in ["SELECT count(*) FROM orders WHERE id = 2", "SELECT count_order()"]:
            assert tenant.execute(query, prepare=True).fetchone() == (expected_count,), statement


@pytest.mark.parametrize("tool", ["backup", "pg_dump"])
def test_restored_policies_hide_the_same_rows(start_cluster, tmp_path, tool):
    source, target = start_cluster(), start_cluster()
    source.create_role("tenant")
    source.open_connection().execute(SCHEMA)
    if tool == "backup":
        source.run_tool("backup", tmp_path / "backup")
        target.run_tool("restore", tmp_path / "backup")
    else:
        target.create_role("tenant")
        dump = run_program(POSTGRES_BINARY_DIRECTORY / "pg_dump",
                           environment=source.get_tool_environment())
        target.run_script(dump.stdout)
    connection = target.open_connection()
    query = "SELECT relforcerowsecurity FROM pg_class WHERE oid = 'orders'::regclass"
    assert connection.execute(query).fetchone() == (True,)
    query = "SELECT id FROM orders WHERE flags = '101' ORDER BY id"
    assert len(connection.execute(query).fetchall()) == 10
    connection.execute("SET ROLE tenant")
    assert connection.execute(query).fetchall() == [(1,), (3,), (5,), (7,)]


@pytest.mark.parametrize("start, query", [
    pytest.param("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM members",
                 "SELECT id FROM orders WHERE tenant >= 0 ORDER BY id", id="index_after_snapshot"),
    pytest.param("BEGIN; DECLARE rows CURSOR FOR SELECT id FROM orders ORDER BY id FOR UPDATE",
                 "FETCH ALL rows", id="cursor"),
])
def test_statement_that_is_planned_again_keeps_its_policies(cluster, start, query):
    cluster.create_role("tenant")
    admin = cluster.open_connection()
    admin.execute(SCHEMA)
    tenant = cluster.open_role_connection("tenant")
    tenant.execute(start)
    admin.execute("CREATE INDEX ON orders (tenant)")
    assert tenant.execute(query).fetchall() == [(1,), (3,), (5,), (7,)]


def test_drop_owned_removes_policies_and_column_privileges_but_no_subscription(cluster):
    cluster.create_role("tenant")
    admin = cluster.open_connection()
    admin.execute(f"{SCHEMA}; GRANT UPDATE (flags) ON orders TO tenant")
    admin.execute("""ALTER ROLE tenant SUPERUSER; SET ROLE tenant;
        CREATE SUBSCRIPTION feed CONNECTION 'dbname=unused' PUBLICATION changes
            WITH (connect = false, slot_name = NONE); RESET ROLE""")
    admin.execute("DROP OWNED BY tenant")
    assert admin.execute("SELECT policyname FROM pg_policies").fetchall() == [("small",)]
    assert admin.execute("SELECT subname FROM pg_subscription").fetchall() == [("feed",)]
    admin.execute("DROP SUBSCRIPTION feed; DROP ROLE tenant")
