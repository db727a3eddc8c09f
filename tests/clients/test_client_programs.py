"""Compares the output of Java, Node.js and Ruby programs with that for PostgreSQL."""

import pytest

from harness.client_database import ClientDatabase, assert_equal_output
from shop_schema import CLIENTS_DIRECTORY, load_shop_schema

COMMANDS = {
    "jdbc": [
        "java", "-XX:TieredStopAtLevel=1", "--class-path=/usr/share/java/postgresql.jar",
        CLIENTS_DIRECTORY / "jdbc/JdbcWorkload.java",
    ],
    "node_pg": ["node", CLIENTS_DIRECTORY / "node/pg_workload.js"],
    "node_postgres": ["node", CLIENTS_DIRECTORY / "node/postgres_workload.js"],
    "sequelize": ["node", CLIENTS_DIRECTORY / "node/sequelize_workload.js"],
    "typeorm": ["node", CLIENTS_DIRECTORY / "node/typeorm_workload.js"],
    "drizzle": ["node", CLIENTS_DIRECTORY / "node/drizzle_workload.js"],
    "prisma": ["node", CLIENTS_DIRECTORY / "node/prisma_workload.js"],
    "graphile_worker": ["node", CLIENTS_DIRECTORY / "node/graphile_workload.js"],
    "pg_boss": ["node", CLIENTS_DIRECTORY / "node/pg_boss_workload.js"],
    "active_record": ["ruby", CLIENTS_DIRECTORY / "ruby/active_record_workload.rb"],
}


@pytest.mark.parametrize("client", COMMANDS)
def test_output_equals_postgres(
    database: ClientDatabase, postgres_database: ClientDatabase, client: str
) -> None:
    load_shop_schema(database, postgres_database)
    command = COMMANDS[client]
    assert_equal_output(postgres_database.run_program(*command), database.run_program(*command))
