"""The default collations of databases, and dumps with collations and column privileges."""

import dataclasses

import pytest
from psycopg.errors import FeatureNotSupported, WrongObjectType

from harness.client_database import assert_equal_output

WORDS = "ARRAY['Zebra', 'äpfel', 'Apfel', 'apfel', 'a b', 'ab', '_c', 'Öl', 'straße', '10', '9']"
DEFAULT_COLLATION_SCRIPT = f"""
CREATE TABLE words (word text PRIMARY KEY CHECK (word < 'zz'), code text COLLATE "C");
CREATE UNIQUE INDEX ON words (lower(word), code);
DO $$ BEGIN
  IF to_regproc('create_reference_table') IS NOT NULL THEN
    PERFORM create_distributed_table('words', 'word');
  END IF;
  ASSERT 'a' < 'B';
END $$;
INSERT INTO words SELECT word, word FROM unnest({WORDS}) word;
CREATE FUNCTION precedes_b(word text) RETURNS bool LANGUAGE sql AS $$ SELECT word < 'B' $$;
SELECT word, upper(word), precedes_b(word), precedes_b(code) FROM words ORDER BY word;
SELECT code FROM words ORDER BY code;
SELECT word FROM words WHERE word > 'ab' ORDER BY word LIMIT 3;
SELECT word FROM words WHERE word > 'Z' ORDER BY word LIMIT 3;
SELECT min(word), max(word), max(code), array_agg(DISTINCT left(word, 1)) FROM words;
SELECT datlocprovider, daticulocale, current_setting('lc_collate') = datcollate, datcollate
FROM pg_database WHERE datname = current_database();
"""
DUMPED_SCHEMA = f"""
CREATE EXTENSION unaccent;
CREATE TEXT SEARCH CONFIGURATION plain_words (COPY = english);
ALTER TEXT SEARCH CONFIGURATION plain_words ALTER MAPPING FOR word WITH unaccent, simple;
CREATE DOMAIN swedish_text AS text COLLATE "sv-x-icu";
CREATE TABLE words (german text COLLATE "de-x-icu", english text COLLATE "en_US",
                    swedish swedish_text);
CREATE INDEX ON words (english COLLATE "und-x-icu");
CREATE VIEW last_word AS SELECT max(german COLLATE "sv-x-icu") FROM words;
GRANT SELECT (german), UPDATE (english) ON words TO PUBLIC;
INSERT INTO words SELECT word, word, word FROM unnest({WORDS}) word;
"""
DUMP_QUERIES = r"""
SELECT array_agg(german ORDER BY german), array_agg(english ORDER BY english), max(swedish),
       (TABLE last_word), to_tsvector('plain_words', 'the Cafés') FROM words;
SELECT attname, (aclexplode(attacl)).privilege_type FROM pg_attribute
WHERE attrelid = 'words'::regclass ORDER BY 1;
\d words
"""


@pytest.fixture
def create_database(request):
    """Returns a function that creates another database on the server of a ClientDatabase."""
    def create(server, options):
        name = f"{server.environment['PGDATABASE']}_collated"
        server.run_psql(f"CREATE DATABASE {name} TEMPLATE template0 {options}")
        request.addfinalizer(lambda: server.run_psql(f"DROP DATABASE {name} WITH (FORCE)"))
        return dataclasses.replace(server, environment={**server.environment, "PGDATABASE": name})
    return create


@pytest.mark.parametrize(
    "options", ["LOCALE 'en_US.UTF-8'", "LOCALE_PROVIDER icu ICU_LOCALE 'de-DE'"],
    ids=["libc", "icu"])
def test_default_collation_equals_postgres(database, postgres_database, create_database, options):
    assert_equal_output(
        create_database(postgres_database, options).run_psql(DEFAULT_COLLATION_SCRIPT),
        create_database(database, options).run_psql(DEFAULT_COLLATION_SCRIPT))


def test_order_that_would_be_stored_is_refused(database, create_database):
    with create_database(database, "LOCALE 'en_US.UTF-8'").open_connection() as connection:
        connection.execute("CREATE TABLE words (word text, details jsonb)")
        for statement in [
            "CREATE INDEX ON words (word) WHERE word > 'm'",
            "CREATE INDEX ON words (greatest(word, 'm'))",
            "ALTER TABLE words ADD is_late bool GENERATED ALWAYS AS (word > 'm') STORED",
            "CREATE TABLE ranges (word text) PARTITION BY RANGE (word)",
            "SELECT * FROM words ORDER BY details",
            "SELECT * FROM words ORDER BY words",
            "SELECT word COLLATE \"sr-Latn-x-icu\" FROM words",
            "CREATE DATABASE turkish LOCALE 'tr_TR.UTF-8'",
            "CREATE DATABASE numeric_order LOCALE_PROVIDER icu ICU_LOCALE 'en-u-kn'",
        ]:
            with pytest.raises(FeatureNotSupported):
                connection.execute(statement)
        with pytest.raises(WrongObjectType):
            connection.execute("CREATE DATABASE missing LOCALE 'qq_QQ.UTF-8'")
        connection.execute("CREATE INDEX ON words (word) WHERE word > 'm' COLLATE \"C\"")


def test_dump_from_postgres_restores(database, postgres_database):
    postgres_database.run_psql(DUMPED_SCHEMA)
    database.run_psql(postgres_database.run_program("pg_dump", "--no-owner"))
    expected = postgres_database.run_psql(DUMP_QUERIES)
    assert_equal_output(expected, database.run_psql(DUMP_QUERIES))
    database.run_psql(database.run_program("pg_dump", "--clean"))
    assert_equal_output(expected, database.run_psql(DUMP_QUERIES))


def test_citus_calls_and_view(database):
    database.run_psql("""
        CREATE TABLE orders (id int);
        CREATE TABLE countries (id int);
        CREATE TABLE notes (id int);
        SELECT create_distributed_table('orders', 'id', shard_count := 7);
        SELECT create_reference_table('countries');
    """)
    assert database.fetch_rows("""
        SELECT table_name::text, citus_table_type, distribution_column,
               shard_count = (SELECT count(*) FROM tessera_shards)
        FROM citus_tables ORDER BY 1
    """) == [("countries", "reference", "<none>", False), ("orders", "distributed", "id", True)]
