"""Runs the migrations, the ORM and the introspection of the project in django_project/."""

import sys

from harness.client_database import ClientDatabase, assert_equal_output
from shop_schema import CLIENTS_DIRECTORY


def run_django(database: ClientDatabase, *arguments: str) -> str:
    project_directory = CLIENTS_DIRECTORY / "django_project"
    return database.run_program(
        sys.executable, "-B", "-m", "django", *arguments, "--settings=project_settings",
        f"--pythonpath={project_directory}",
    )


def run_project(database: ClientDatabase) -> str:
    run_django(database, "migrate", "shop", "0001")
    database.distribute_tables(shop_seller="id", shop_product="id")
    output = run_django(database, "migrate")
    output += run_django(database, "shell", "--command=import shop_workload")
    output += run_django(database, "inspectdb")
    run_django(database, "flush", "--no-input")
    run_django(database, "migrate", "shop", "zero")
    return output + database.run_psql(r"\d")


def test_output_equals_postgres(
    database: ClientDatabase, postgres_database: ClientDatabase
) -> None:
    assert_equal_output(run_project(postgres_database), run_project(database))
