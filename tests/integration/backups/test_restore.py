"""`tessera restore` of unusual objects, and of those that a cluster refuses."""

import ctypes
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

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


def replace_saved_rows(directory, table_name, rows):
    """Replaces the only file of a table in the backup `directory`, with a valid checksum."""
    checksum_function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum_function.restype = ctypes.c_uint64
    checksum_function.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    manifest = json.loads((directory / "manifest.json").read_text())
    (file,) = (file for database in manifest["contents"]["databases"]
               for table in database["tables"] if table["copy_target"].startswith(table_name)
               for part in table["parts"] for file in part)
    # A Zstandard frame with a one-byte content size and one uncompressed block.
    frame = (b"\x28\xb5\x2f\xfd\x20" + bytes([len(rows)])
             + (len(rows) << 3 | 1).to_bytes(3, "little") + rows)
    (directory / file["name"]).write_bytes(frame)
    file.update(size=len(rows), checksum=checksum_function(frame, len(frame)))
    contents = json.dumps(manifest["contents"], separators=(",", ":")).encode()
    manifest["checksum"] = checksum_function(contents, len(contents))
    (directory / "manifest.json").write_text(json.dumps(manifest))


def restore_script(create_cluster, tmp_path, script, edit_backup=lambda: None):
    """Returns a cluster that has run `script`, its restored copy, and the restore's result."""
    source, target = (create_cluster(workers=3, shards=4) for _ in range(2))
    assert not [line for line in run_script(script, source.get_environment()) if "ERROR" in line]
    run_tessera("backup", tmp_path, env=source.get_environment())
    edit_backup()
    result = run_tessera("restore", tmp_path, env=target.get_environment(), check=False)
    return source, target, result


def test_restore_keeps_unusual_objects(create_cluster, tmp_path):
    source, target, result = restore_script(create_cluster, tmp_path, UNUSUAL_OBJECTS)
    assert result.returncode == 0, result.stderr
    description = describe_cluster(source)
    assert "bigint|9223372036854775807|u" in description and "The shop's" in "".join(description)
    assert describe_cluster(target) == description
    # With the new OIDs, pg_dump prints the default that names an index within CREATE TABLE.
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


def test_restore_loads_all_else_and_names_each_failure(create_cluster, tmp_path):
    rows = "".join("invalid\n" if key == 20 else f"{key}\n" for key in range(1, 51)).encode()
    _, target, result = restore_script(create_cluster, tmp_path, """
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE events (id int UNIQUE CHECK (id > 0),
            starts_at timestamptz CONSTRAINT at_noon CHECK (extract(hour FROM starts_at) = 12));
        COMMENT ON CONSTRAINT at_noon ON events IS 'Local time';
        INSERT INTO events SELECT generate_series(1, 50), '2025-01-01 12:00';
        CREATE TABLE notes (id int PRIMARY KEY);
        INSERT INTO notes SELECT generate_series(1, 50);
        CREATE TABLE orders AS SELECT generate_series(1, 100) id;
        """, lambda: replace_saved_rows(tmp_path, "public.notes", rows))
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


def test_restore_survives_failovers_of_the_catalog(create_cluster, tmp_path):
    source, target = (create_cluster(workers=3, shards=4) for _ in range(2))
    run_script("".join(
        f"CREATE ROLE r{index}; CREATE TABLE t{index} (id serial PRIMARY KEY REFERENCES t0);"
        f"SELECT create_distributed_table('t{index}', 'id'); INSERT INTO t{index} DEFAULT VALUES;"
        for index in range(60)), source.get_environment())
    run_tessera("backup", tmp_path, env=source.get_environment())
    with ThreadPoolExecutor() as executor, target.open_connection() as monitor:
        restore = executor.submit(run_tessera, "restore", tmp_path, env=target.get_environment())
        for condition in ("pg_roles WHERE rolname = 'r0'", "pg_class WHERE relname = 't0'",
                          "pg_constraint WHERE contype = 'f'"):
            wait_until(lambda: restore.done()
                       or monitor.execute(f"SELECT 1 FROM {condition}").fetchall())
            target.kill_nodes(*monitor.execute(
                "SELECT primary_worker FROM tessera_shards WHERE shard_id = 0").fetchone())
            target.start_nodes()
            run_tessera("admin", "wait", "--data-dir", target.directory)
    restore.result()
    query = "\\d t*\n\\du\n" + "".join(f"TABLE t{index};" for index in range(60))
    assert run_script(query, target.get_environment()) == run_script(
        query, source.get_environment())
