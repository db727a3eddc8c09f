"""A PostgreSQL database in place of a cluster, which verifies the expected results of a test."""

import uuid

from harness.session import Session
from harness.sql_server import SqlServer

POSTGRES_STUBS = """
    CREATE FUNCTION create_distributed_table(regclass, text) RETURNS void LANGUAGE sql AS '';
    CREATE FUNCTION create_reference_table(regclass) RETURNS void LANGUAGE sql AS ''"""


class PostgresDatabase(SqlServer):
    """A new database on the server of `conninfo`. It has no nodes to monitor."""

    def __init__(self, conninfo):
        super().__init__()
        self.conninfo, self.database_name = conninfo, f"test_{uuid.uuid4().hex}"
        self.admin = Session(conninfo)

    def get_connection_parameters(self, coordinator_index=0):
        return {"conninfo": self.conninfo, "dbname": self.database_name}

    def start_server(self):
        self.admin.run_query(f"CREATE DATABASE {self.database_name}")
        self.open_session().run_query(POSTGRES_STUBS)

    def stop_server(self):
        self.admin.run_query(f"DROP DATABASE IF EXISTS {self.database_name} WITH (FORCE)")
        self.admin.close_connection()
        self.close_connections()

    def list_exited_nodes(self):
        return []
