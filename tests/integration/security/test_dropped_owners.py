"""SEC-4, BAK-1: no object has an owner that has been dropped."""

import pytest

from harness.promises import check_equal
from harness.statements import get_sqlstate, receive_sqlstate, send_statement

CREATIONS = {
    "table": "CREATE TABLE reports (id int)",
    "temporary_table": "CREATE TEMPORARY TABLE reports (id int)",
    "function": "CREATE FUNCTION get_one() RETURNS int RETURN 1",
    "schema": "CREATE SCHEMA reports",
    "publication": "CREATE PUBLICATION reports",
    "extension": "CREATE EXTENSION citext",
}


def open_connections(database, role):
    """Returns connections of a superuser and of the new `role`, which can create objects."""
    superuser, creator = database.open_connection(), database.open_connection()
    superuser.execute(f"""
        CREATE ROLE {role};
        GRANT CREATE ON SCHEMA public TO PUBLIC;
        GRANT CREATE ON DATABASE {superuser.info.dbname} TO PUBLIC""")
    creator.execute(f"SET ROLE {role}")
    return superuser, creator


@pytest.mark.parametrize("kind", CREATIONS)
def test_drop_role_waits_for_uncommitted_object(database, kind):
    superuser, creator = open_connections(database, f"open_{kind}")
    creator.execute(f"BEGIN; {CREATIONS[kind]}")
    superuser.execute("SET lock_timeout = 100")
    check_equal(get_sqlstate(superuser, f"DROP ROLE open_{kind}"), "55P03")
    superuser.execute("RESET lock_timeout")
    send_statement(superuser, f"DROP ROLE open_{kind}")
    creator.execute("COMMIT")
    check_equal(receive_sqlstate(superuser), "2BP01")


@pytest.mark.parametrize("kind", CREATIONS)
def test_dropped_role_creates_no_object(database, kind):
    superuser, creator = open_connections(database, f"dropped_{kind}")
    creator.execute(f"BEGIN; {CREATIONS[kind]}; ROLLBACK")
    superuser.execute(f"DROP ROLE dropped_{kind}")
    check_equal(get_sqlstate(creator, CREATIONS[kind]), "42704")
