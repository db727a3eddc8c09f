"""The names, attributes and settings of roles."""

import http.client
import json

from harness.cluster import ROLE_PASSWORD
from harness.promises import check_equal, check_promise
from harness.statements import run_statement


def post_request(cluster, path, arguments, token=""):
    connection = http.client.HTTPConnection(
        "127.0.0.1", cluster.nodes["coordinator-1"]["http_port"], timeout=20
    )
    connection.request(
        "POST",
        path,
        json.dumps(arguments),
        {"Content-Type": "application/json", "Authorization": "Bearer " + token},
    )
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def test_console_login_survives_nologin(start_cluster):
    """SEC-7: NOLOGIN ends a console login permanently."""
    cluster = start_cluster()
    cluster.create_role("client")
    superuser = cluster.open_connection()
    token = post_request(cluster, "/api/login", ["client", ROLE_PASSWORD, ""])[1]["token"]
    statuses = []
    for change in ["NOLOGIN", "LOGIN"]:
        superuser.execute("ALTER ROLE client " + change)
        statuses.append(post_request(cluster, "/api/statements/session", [], token)[0])
    check_promise(statuses == [401, 401], f"expected HTTP statuses [401, 401]; got {statuses}")


def test_console_login_ends_without_an_intermediate_request(start_cluster):
    cluster = start_cluster()
    cluster.create_role("client")
    superuser = cluster.open_connection()
    for changes, expected_status in [
        (["LOGIN", "VALID UNTIL '2999-01-01'"], 200),
        (["NOLOGIN", "LOGIN"], 401),
        (["VALID UNTIL '2001-01-01'", "VALID UNTIL 'infinity'"], 401),
    ]:
        token = post_request(cluster, "/api/login", ["client", ROLE_PASSWORD, ""])[1]["token"]
        for change in changes:
            superuser.execute("ALTER ROLE client " + change)
        status = post_request(cluster, "/api/statements/session", [], token)[0]
        assert status == expected_status, changes


ROLE_NAME = " SUPERUSER;\nCREATE ROLE tessera;\nALTER ROLE tessera WITH "


def test_role_name_runs_as_sql_in_restore(start_cluster, tmp_path):
    """BAK-2, BAK-3, SEC-4: a role's name with line breaks and SQL text is restored as a name."""
    source = start_cluster()
    target = start_cluster()
    source.create_role("manager")
    source.open_connection().execute("ALTER ROLE manager CREATEROLE")
    run_statement(source.open_role_connection("manager"), f'CREATE ROLE "{ROLE_NAME}"')
    directory = tmp_path / "backup"
    backup_status = source.run_tool("backup", directory, check=False).returncode
    restore = target.run_tool("restore", directory, check=False)
    superusers = run_statement(
        target.open_connection(), "SELECT rolname FROM pg_roles WHERE rolsuper"
    )
    check_promise(
        (backup_status, restore.returncode, superusers) == (0, 0, [("tessera",)]),
        "expected backup and restore exit with 0, and tessera is the only superuser; got"
        f" backup {backup_status}, restore {restore.returncode} {restore.stdout[-300:]!r},"
        f" superusers {superusers}",
    )


def test_role_keeps_default_replication_role(database):
    """UPG-4: as in 0.3, every role can set session_replication_role to the default that it has."""
    database.create_role("default_setter")
    connection = database.open_role_connection(
        "default_setter", options="-c session_replication_role=origin")
    for statement in ("SET session_replication_role = DEFAULT", "RESET session_replication_role",
                      "SET session_replication_role = 'ORIGIN'",
                      "SELECT set_config('session_replication_role', 'origin', false)"):
        connection.execute(statement)
    for value in ("replica", "local"):
        check_equal(run_statement(connection, f"SET session_replication_role = {value}"), "42501")
    # A reset must not turn the triggers off either.
    administrator = database.open_connection(options="-c session_replication_role=replica")
    administrator.execute("SET session_replication_role = origin; SET ROLE default_setter")
    check_equal(run_statement(administrator, "RESET session_replication_role"), "42501")


def test_createrole_alters_replication_role(check_sql_case):
    """SEC-4: CREATEROLE does not permit changing a REPLICATION role."""
    check_sql_case()
