"""Access control in a cluster whose nodes are on separate networks."""

import psycopg
import pytest

from harness.concurrency import wait_until


def test_remote_login_needs_tls_and_revoke_reaches_partitioned_coordinator(network_cluster):
    admin = network_cluster.open_session(0)
    admin.run_query("""
        CREATE USER clerk PASSWORD 'secret';
        CREATE TABLE notes (id int);
        GRANT SELECT ON notes TO clerk""")
    parameters = network_cluster.get_connection_parameters(1)
    parameters.update(user="clerk", password="secret", autocommit=True)
    with pytest.raises(psycopg.OperationalError, match="must use TLS"):
        psycopg.connect(**parameters, sslmode="disable")

    def is_denied():
        try:
            client.execute("TABLE notes", prepare=True)
        except psycopg.errors.InsufficientPrivilege:
            return True
        return False

    with psycopg.connect(**parameters) as client:
        assert not is_denied()
        network_cluster.drop_packets(["coordinator-1"], ["coordinator-2"])
        admin.run_query("REVOKE SELECT ON notes FROM clerk")
        wait_until(is_denied, timeout_seconds=20)
