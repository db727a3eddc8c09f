"""Rewrites the expected results in cases/*.sql with those of PostgreSQL 15.

The PG* environment variables select the server, whose database must have the C collation.
Each line of a case file is a comment (--), an expected result (>) or one statement.
"""

import pathlib

import psycopg2


def format_result(cursor, statement):
    if statement.startswith("PREPARE "):
        cursor.execute(
            "SELECT parameter_types::oid[] FROM pg_prepared_statements WHERE name = %s",
            [statement.split()[1]])
        return [" ".join(["parameters"] + [str(oid) for oid in cursor.fetchone()[0]])]
    if cursor.description is None:
        return [f"count {cursor.rowcount}"] if cursor.rowcount >= 0 else []
    header = "|".join(f"{column.name}:{column.type_code}" for column in cursor.description)
    rows = ["|".join("null" if value is None else value for value in row) for row in cursor]
    return [header] + (rows if "ORDER BY" in statement else sorted(rows))


def record_file(path):
    connection = psycopg2.connect(options="-c timezone=UTC")
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("SELECT array_agg(oid::int) FROM pg_type")
    text_type = psycopg2.extensions.new_type(
        tuple(cursor.fetchone()[0]), "TEXT", lambda value, _: value)
    lines = []
    cursor.execute("SET search_path = pg_temp")
    for line in path.read_text().splitlines():
        if line.startswith(">"):
            continue
        lines.append(line)
        if not line or line.startswith("--"):
            continue
        cursor = connection.cursor()
        if not line.startswith("PREPARE "):
            psycopg2.extensions.register_type(text_type, cursor)
        try:
            cursor.execute(line)
            result = format_result(cursor, line)
        except psycopg2.Error as error:
            result = [f"ERROR {error.pgcode} {error.diag.constraint_name or ''}"]
        lines += [f"> {text}".rstrip() for text in result]
    connection.close()
    path.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    for case_path in sorted((pathlib.Path(__file__).parent / "cases").glob("*.sql")):
        record_file(case_path)
