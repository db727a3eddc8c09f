"""Generated schemas are the same after each kind of restore."""

import functools
import re

import psycopg

from harness.backups import run_follower, wait_for_standby
from harness.postgres_server import run_postgres_server
from harness.programs import run_program, run_psql, run_tessera
from harness.promises import check_equal
from harness.seeds import list_seeds

from .archive_support import SMALL_CLUSTER
from .feature_generator import FeatureGenerator
from .schema_generator import ROLE_NAMES

STATEMENT_COUNT = 400
CREATE_ROLES = "".join(f"CREATE ROLE {name};" for name in ROLE_NAMES)
ROW_QUERY = "SELECT to_jsonb(r.*)::text FROM {} r"
LABEL_QUERY = "SELECT objname, label FROM pg_seclabels"
CATALOG_QUERIES = [
    "SELECT pubname, schemaname, tablename, attnames FROM pg_publication_tables",
    "SELECT indrelid::regclass::text, indisunique, indisexclusion, indisvalid FROM pg_index"
    " WHERE indrelid >= 16384",
    "SELECT tablename, policyname, permissive, roles, cmd FROM pg_policies",
    "SELECT conrelid::regclass::text, conname, contype, convalidated, condeferrable,"
    " obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid >= 16384",
    "SELECT oid::regclass::text, relkind, relpersistence, relrowsecurity, relforcerowsecurity,"
    " relreplident, pg_get_userbyid(relowner), obj_description(oid, 'pg_class'),"
    " pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid >= 16384",
    "SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger WHERE NOT tgisinternal",
    "SELECT grantor, grantee, table_name, column_name, privilege_type, is_grantable"
    " FROM information_schema.column_privileges WHERE grantee NOT IN ('PUBLIC', 'tessera')",
]
PROBE_LIST_QUERY = f"""
    SELECT format(template, oid::regclass) FROM pg_class, unnest(ARRAY[
        '{ROW_QUERY.format("%s")}',
        'INSERT INTO %s AS r (id) VALUES (2) RETURNING to_jsonb(r.*)::text',
        'INSERT INTO %s AS r (id) VALUES (20) RETURNING to_jsonb(r.*)::text']) template
    WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm')
    UNION ALL
    SELECT format('REFRESH MATERIALIZED VIEW %1$s; {ROW_QUERY.format("%1$s")}', oid::regclass)
    FROM pg_class WHERE relkind = 'm'
    UNION ALL
    SELECT format('DELETE FROM %s WHERE id < 6 RETURNING id', oid::regclass)
    FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p')
    UNION ALL
    SELECT format('SELECT %s.%I(NULL::%s)::text', pronamespace::regnamespace, proname,
        proargtypes[0]::regtype)
    FROM pg_proc WHERE oid >= 16384 AND pronargs = 1
        AND oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
    ORDER BY 1"""


def run_probe(connection, role_name, statement):
    """Returns the sorted rows or the SQLSTATE, and undoes the writes."""
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(f"SET LOCAL ROLE {role_name}")
            cursor = connection.execute(statement)
            while cursor.nextset():
                pass
            return sorted(cursor.fetchall(), key=str)
    except psycopg.Error as error:
        assert error.sqlstate and not error.sqlstate.startswith("XX"), (statement, error)
        return error.sqlstate


def list_probes(connection):
    statements = CATALOG_QUERIES + [row[0] for row in connection.execute(PROBE_LIST_QUERY)]
    return [(role, statement) for statement in statements for role in ("tessera", ROLE_NAMES[0])]


def run_probes(connection, probes):
    """Returns the results of reads, calls and insertions."""
    # A restored sequence continues after the reserved values.
    connection.execute("SELECT setval(oid, 1000) FROM pg_class WHERE relkind = 'S'")
    return {probe: run_probe(connection, *probe) for probe in probes}


def dump_database(environment, database_name, *flags):
    return run_program("pg_dump", *flags, database_name, environment=environment).stdout


def describe_database(cluster, database_name):
    """Returns the dumped definitions, and the results of the probes."""
    dump = dump_database(cluster.get_tool_environment(), database_name, "--schema-only")
    definitions = [entry for entry in dump.split("\n\n") if "restrict " not in entry]
    with cluster.open_connection(dbname=database_name) as connection:
        results = run_probes(connection, list_probes(connection))
    return dict.fromkeys(definitions, "defined") | results


def list_differences(label, expected, actual):
    return [(*label, key, expected.get(key), actual.get(key))
            for key in expected | actual if expected.get(key) != actual.get(key)]


def list_table_differences(cluster, directory, database_name):
    """Restores each table under another name, and compares the rows."""
    environment = cluster.get_tool_environment() | {"PGDATABASE": database_name}
    differences = []
    with cluster.open_connection(dbname=database_name) as connection:
        for index, (name,) in enumerate(connection.execute("""
                SELECT oid::regclass::text FROM pg_class
                WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relispopulated
                ORDER BY 1""").fetchall()):
            copy_name = f"public.copy_{index}"
            result = run_tessera("restore", directory, "--table", name, "--as", copy_name,
                                 env=environment, check=False)
            expected, actual = (run_probe(connection, "tessera", ROW_QUERY.format(table_name))
                                for table_name in (name, copy_name))
            if expected != actual:
                differences.append((database_name, name, expected, actual, result.stderr))
    return differences


def test_generated_schemas_restore_exactly(start_cluster, tmp_path):
    """BAK-2: definitions, privileges, rows and the results of views and calls are the same."""
    source, standby = (start_cluster(**SMALL_CLUSTER, shards=4) for _ in range(2))
    database_names = {seed: f"seed_{seed}" for seed in list_seeds()}
    source.run_script(CREATE_ROLES)
    source.run_tool("archive", "start", tmp_path / "archive")
    with run_follower(standby, tmp_path / "archive"):
        for seed, name in database_names.items():
            print(f"-- {name}")
            source.run_script(f"CREATE DATABASE {name}")
            with source.open_connection(dbname=name) as connection:
                FeatureGenerator(connection, seed).create_schema(STATEMENT_COUNT)
        source.run_tool("backup", tmp_path / "backup")
        wait_for_standby(source, standby)
        source.run_tool("archive", "stop")
        standby.run_tool("restore", "--promote", tmp_path / "archive")

    expected = {name: describe_database(source, name) for name in database_names.values()}
    differences = []
    for kind, shard_count in (("standby", 4), ("backup", 3), ("archive", 5)):
        target = standby
        if kind != "standby":
            target = start_cluster(**SMALL_CLUSTER, shards=shard_count)
            target.run_tool("restore", tmp_path / kind)
        for name in expected:
            differences += list_differences(
                (kind, name), expected[name], describe_database(target, name))
            if kind == "archive":
                differences += list_table_differences(target, tmp_path / kind, name)
        target.run_tool("check")
        target.kill_nodes()
    print(*differences, sep="\n")
    check_equal(differences, [])


class DumpServer:
    def __init__(self, name, environment, open_connection):
        self.name = name
        self.environment = environment | {"PGUSER": "tessera"}
        self.open_connection = open_connection

    def create_database(self, name, script=""):
        """Returns the errors of `script`."""
        run_psql(f"CREATE DATABASE {name} TEMPLATE template0 LOCALE 'C.UTF-8'", self.environment)
        output = run_psql(script, self.environment | {"PGDATABASE": name}, check=False)
        return re.findall(r"ERROR: .*", output)

    def describe_database(self, name, probes):
        with self.open_connection(dbname=name) as connection:
            return run_probes(connection, probes)


def list_dump_differences(tessera, postgres, seed):
    """Compares what both servers agree on, and what PostgreSQL's own round trip keeps."""
    name = f"seed_{seed}"
    print(f"-- {name}")
    for server in (tessera, postgres):
        server.create_database(name)
    with tessera.open_connection(dbname=name) as connection, postgres.open_connection(
            dbname=name) as postgres_connection:
        FeatureGenerator(connection, seed, postgres_connection).create_schema(STATEMENT_COUNT)
        probes = list_probes(connection)
        labels = run_probe(connection, "tessera", LABEL_QUERY)
    errors = {}
    for source in (tessera, postgres):
        for target in (tessera, postgres):
            copy_name = f"{name}_{source.name}_to_{target.name}"
            flags = ["--no-security-labels"] if target is postgres else []
            errors[target, copy_name] = target.create_database(
                copy_name, dump_database(source.environment, name, *flags))
    reference_name = f"{name}_postgres_to_postgres"
    # For example, a row violates a domain's NOT VALID check.
    if errors.pop((postgres, reference_name)):
        print(f"-- PostgreSQL cannot load its own dump of {name}")
        return []

    expected = tessera.describe_database(name, probes)
    references = [postgres.describe_database(other, probes) for other in (name, reference_name)]
    differences = []
    for (target, copy_name), messages in errors.items():
        actual = target.describe_database(copy_name, probes)
        differences += [(copy_name, message) for message in messages[:1]] or [
            (copy_name, probe, expected[probe], actual[probe]) for probe in probes
            if references[0][probe] == references[1][probe] == expected[probe] != actual[probe]]
    with tessera.open_connection(dbname=f"{name}_tessera_to_tessera") as connection:
        if (restored_labels := run_probe(connection, "tessera", LABEL_QUERY)) != labels:
            differences.append((name, labels, restored_labels))
    return differences


def test_generated_schemas_survive_dumps(start_cluster):
    """BAK-6: the output of pg_dump means the same in both servers, whichever has written it."""
    cluster = start_cluster(**SMALL_CLUSTER, shards=4)
    cluster.run_script(CREATE_ROLES)
    with run_postgres_server() as server:
        run_psql(f"CREATE USER tessera SUPERUSER; {CREATE_ROLES}", server.get_environment())
        tessera = DumpServer("tessera", cluster.get_tool_environment(), cluster.open_connection)
        postgres = DumpServer("postgres", server.get_environment(),
                              functools.partial(server.open_connection, user="tessera"))
        differences = [difference for seed in list_seeds()
                       for difference in list_dump_differences(tessera, postgres, seed)]
    print(*differences, sep="\n")
    check_equal(differences, [])
