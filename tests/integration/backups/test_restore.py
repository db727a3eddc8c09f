"""`tessera restore` of unusual objects, and of those that a cluster refuses."""

import subprocess

from harness.backups import wait_for_restore_step, write_text_backup
from harness.concurrency import wait_until
from harness.programs import run_tessera
from harness.psql_script import run_script

UNUSUAL_OBJECTS = r"""
CREATE ROLE "lead;
\! false
--'" NOINHERIT CREATEROLE VALID UNTIL 'infinity';
CREATE ROLE promoted; CREATE ROLE "Clerk=/"; CREATE ROLE former SUPERUSER; CREATE ROLE late;
GRANT pg_read_all_stats TO promoted WITH ADMIN OPTION GRANTED BY former;
GRANT promoted TO late GRANTED BY "Clerk=/";
DROP ROLE former;
ALTER ROLE promoted SET search_path = "$user", 'a, "b', "select";
ALTER ROLE late SET search_path = '';
ALTER ROLE late SET DateStyle = ISO, DMY;
ALTER ROLE late SET app.note = E'a=\\''b';
ALTER SCHEMA public RENAME TO shop;
REVOKE ALL ON SCHEMA shop FROM PUBLIC;
GRANT USAGE ON SCHEMA shop TO promoted, "Clerk=/";
SET search_path = shop;
CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY (UNLOGGED) PRIMARY KEY,
    note text COLLATE "C" NOT NULL DEFAULT E';\\\n\\connect x' CHECK (note <> ', )'), position oid)
    WITH (fillfactor = 50);
ALTER SEQUENCE orders_id_seq AS bigint;
CREATE INDEX notes ON orders (note);
CREATE INDEX tuned ON orders (id, note) WITH (fillfactor = 60, global) WHERE id > 0;
ALTER TABLE orders ADD UNIQUE (note) WITH (fillfactor = 70, deduplicate_items = off) DEFERRABLE;
ALTER TABLE orders ALTER position SET DEFAULT 'notes'::regclass;
CREATE VIEW note_index AS SELECT 'notes'::regclass;
INSERT INTO orders (position) VALUES (1);
SELECT setval('orders_id_seq', 5000000000);
GRANT SELECT ON orders TO promoted, "Clerk=/" WITH GRANT OPTION;
GRANT CREATE ON DATABASE tessera TO "Clerk=/" WITH GRANT OPTION;
SET ROLE promoted; GRANT SELECT ON orders TO PUBLIC;
SET ROLE "Clerk=/"; GRANT SELECT ON orders TO late; GRANT CREATE ON DATABASE tessera TO late;
RESET ROLE;
ALTER ROLE promoted SUPERUSER;
REVOKE USAGE ON SCHEMA shop FROM "Clerk=/";
CREATE TABLE balances (amount int);
ALTER TABLE balances ALTER amount SET (escrow = true);
SELECT create_distributed_table('balances', 'amount');
CREATE VIEW a AS SELECT 1 id; CREATE VIEW b AS TABLE a; CREATE OR REPLACE VIEW a AS TABLE b;
COMMENT ON DATABASE tessera IS 'The shop''s';
CREATE DATABASE "line
break" OWNER late;
"""
DESCRIPTION_SCRIPT = r"""
SELECT datname, datdba::regrole, shobj_description(oid, 'pg_database'),
    ARRAY(SELECT unnest(datacl)::text ORDER BY 1) FROM pg_database ORDER BY 1;
SELECT nspname FROM pg_namespace ORDER BY 1;
SELECT seqtypid::regtype, seqmax, relpersistence FROM pg_sequence JOIN pg_class ON oid = seqrelid;
TABLE shop.orders;
SELECT relname, reloptions FROM pg_class WHERE reloptions IS NOT NULL ORDER BY 1;
SELECT table_name::text, command FROM tessera_tables ORDER BY 1;
TABLE shop.orders_id_seq;
\d+ shop.*
\dp shop.*
\dn+
"""


def describe_cluster(cluster):
    environment = cluster.get_environment()
    lines = run_script(DESCRIPTION_SCRIPT, environment) + subprocess.check_output(
        ["pg_dumpall", "--roles-only"], env=environment, text=True).splitlines()
    # The restoring user replaces the dropped grantor of a membership.
    return [line.replace(" GRANTED BY tessera", "") for line in lines
            if not line.startswith(("\\restrict", "\\unrestrict"))]


def restore_script(create_cluster, tmp_path, script):
    """Returns a cluster that has run `script`, its restored copy, and the restore's result."""
    source, target = (create_cluster(workers=3, shards=4) for _ in range(2))
    assert not [line for line in run_script(script, source.get_environment()) if "ERROR" in line]
    run_tessera("backup", tmp_path, env=source.get_environment())
    result = run_tessera("restore", tmp_path, env=target.get_environment(), check=False)
    return source, target, result


def test_restore_keeps_unusual_objects(create_cluster, tmp_path):
    source, target, result = restore_script(create_cluster, tmp_path, UNUSUAL_OBJECTS)
    assert result.returncode == 0, result.stderr
    description = describe_cluster(source)
    assert "bigint|9223372036854775807|u" in description and "The shop's" in "".join(description)
    assert describe_cluster(target) == description
    source.kill_nodes()
    run_tessera("backup", tmp_path / "second", env=target.get_environment())
    second_target = create_cluster(workers=3, shards=4)
    run_tessera("restore", tmp_path / "second", env=second_target.get_environment())
    assert describe_cluster(second_target) == description


def test_restore_keeps_row_that_add_column_has_enlarged(create_cluster, tmp_path):
    source, target, result = restore_script(create_cluster, tmp_path, """
        CREATE TABLE notes (id int PRIMARY KEY, body text);
        INSERT INTO notes VALUES (1, 'x'), (2, repeat('x', 33500000));
        ALTER TABLE notes ADD footer text DEFAULT repeat('y', 100000);""")
    assert result.returncode == 0, result.stderr
    query = "SELECT id, md5(body), md5(footer) FROM notes ORDER BY id;"
    assert run_script(query, target.get_environment()) == run_script(
        query, source.get_environment())


def test_text_restore_loads_all_else_and_names_each_failure(create_cluster, tmp_path):
    source, target = (create_cluster(workers=3, shards=4) for _ in range(2))
    source.run_script("""
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE events (id int UNIQUE CHECK (id > 0),
            starts_at timestamptz CONSTRAINT at_noon CHECK (extract(hour FROM starts_at) = 12));
        COMMENT ON CONSTRAINT at_noon ON events IS 'Local time';
        INSERT INTO events SELECT generate_series(1, 50), '2025-01-01 12:00';
        CREATE TABLE notes (id int PRIMARY KEY);
        INSERT INTO notes SELECT generate_series(1, 50);
        CREATE TABLE orders AS SELECT generate_series(1, 100) id;
        """)
    rows = {f"public.{name}": source.run_script(f"COPY {name} TO STDOUT") + "\n"
            for name in ("events", "notes", "orders")}
    rows["public.notes"] = rows["public.notes"].replace("20\n", "invalid\n")
    script = subprocess.check_output(
        ["pg_dump", "--schema-only"], env=source.get_environment(), text=True)
    write_text_backup(tmp_path / "backup", script, rows)
    result = run_tessera("restore", tmp_path / "backup", env=target.get_environment(), check=False)
    failures = [line for line in result.stderr.splitlines() if line.startswith("FAILED")]
    assert result.returncode == 1 and len(failures) == 2, result.stderr
    assert "rows of public.notes, line 20 of" in failures[0]
    assert "at_noon" in failures[1] and "NOT VALID" in failures[1]
    with target.open_connection() as connection:
        assert [connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]
                for table in ("events", "notes", "orders")] == [50, 49, 100]
        assert connection.execute(
            "SELECT conname, convalidated, obj_description(oid, 'pg_constraint')"
            " FROM pg_constraint ORDER BY 1").fetchall() == [
                ("at_noon", False, "Local time"), ("events_id_check", True, None),
                ("events_id_key", True, None), ("notes_pkey", True, None)]


def restart_catalog_primary(cluster, connection):
    cluster.kill_nodes(*connection.execute(
        "SELECT primary_worker FROM tessera_shards WHERE shard_id = 0").fetchone())
    cluster.start_nodes()
    run_tessera("admin", "wait", "--data-dir", cluster.directory)


def test_text_restore_survives_failovers(create_cluster, tmp_path):
    """BAK-3: each definition and each row takes effect once. No key would reveal a repeated row."""
    source, target = (create_cluster(workers=3, shards=4) for _ in range(2))
    names = [f"t{index}" for index in range(60)]
    source.run_script("CREATE TABLE parents (id int PRIMARY KEY);" + "".join(
        f"CREATE TABLE {name} (id serial, parent_id int REFERENCES parents);" for name in names))
    script = subprocess.check_output(
        ["pg_dump", "--schema-only"], env=source.get_environment(), text=True)
    rows = {f"public.{name}": "7\t1\n" * 2000 for name in names} | {"public.parents": "1\n"}
    write_text_backup(tmp_path / "backup", script, rows)
    with target.start_tool("restore", tmp_path / "backup") as restore, target.open_connection(
    ) as monitor:
        for condition in ("pg_class WHERE relname = 't0'", "t0 LIMIT 1",
                          "pg_constraint WHERE contype = 'f'"):
            wait_until(lambda: restore.poll() is not None
                       or monitor.execute(f"SELECT 1 FROM {condition}").fetchall())
            restart_catalog_primary(target, monitor)
    assert restore.returncode == 0
    assert target.run_script("\\d t*") == source.run_script("\\d t*")
    row_counts = target.run_script("".join(f"SELECT count(*) FROM {name};" for name in names))
    assert row_counts.split() == ["2000"] * len(names)


def test_restore_survives_failovers_of_the_catalog(create_cluster, tmp_path):
    source, target = (create_cluster(workers=3, shards=4) for _ in range(2))
    run_script("".join(
        f"CREATE ROLE r{index}; CREATE TABLE t{index} (id serial PRIMARY KEY REFERENCES t0);"
        f"SELECT create_distributed_table('t{index}', 'id'); INSERT INTO t{index} DEFAULT VALUES;"
        for index in range(60)), source.get_environment())
    run_tessera("backup", tmp_path, env=source.get_environment())
    with target.start_tool("restore", "--jobs=1", tmp_path) as restore, target.open_connection(
    ) as monitor:
        for _ in range(3):
            wait_for_restore_step(target, restore)
            restart_catalog_primary(target, monitor)
    assert restore.returncode == 0
    query = "\\d t*\n\\du\n" + "".join(f"TABLE t{index};" for index in range(60))
    assert run_script(query, target.get_environment()) == run_script(
        query, source.get_environment())


def test_restore_invalidates_indexes_that_cannot_be_built(create_cluster, tmp_path):
    """BAK-2: a domain or function that has changed after its indexes were built loses no row.

    The source cannot rebuild `dividing`, which therefore stays outdated there.
    """
    define_function = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS"
    _, target, result = restore_script(create_cluster, tmp_path, f"""
        CREATE EXTENSION btree_gist; CREATE DOMAIN code AS int;
        {define_function} 'SELECT -$1';
        CREATE TABLE items (id int PRIMARY KEY, size int, span int4range,
            CONSTRAINT disjoint EXCLUDE USING gist ((id::code + 1) WITH =, span WITH &&));
        SELECT create_distributed_table('items', 'id');
        INSERT INTO items SELECT id, id, '[0,1)' FROM generate_series(1, 100) id;
        CREATE UNIQUE INDEX checked ON items ((id::code + 1));
        CREATE INDEX dividing ON items ((1 / f(id)));
        CREATE INDEX intact ON items (size);
        BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; {define_function} 'SELECT 0'; COMMIT;
        ALTER DOMAIN code ADD CONSTRAINT small CHECK (VALUE <= 90) NOT VALID;
        """)
    failures = [line for line in result.stderr.splitlines() if line.startswith("FAILED")]
    assert result.returncode == 1 and len(failures) == 3, result.stderr
    query = """SELECT count(*), (SELECT string_agg(indexrelid::regclass::text, ',' ORDER BY
        indexrelid) FROM pg_index WHERE NOT indisvalid) FROM items WHERE f(id) <= 0"""
    assert target.run_script(query) == "100|disjoint,checked,dividing"
    target.run_script(f"""
        ALTER DOMAIN code DROP CONSTRAINT small;
        DELETE FROM items WHERE id > 90; UPDATE items SET size = 0;
        {define_function} 'SELECT -$1'; REINDEX TABLE items""")
    assert target.run_script(query) == "90|"
    target.run_tool("check")
