"""Generates seeded schemas with every kind of object, and random migrations of them."""

import contextlib
import itertools
import random
import re

import psycopg

# PostgreSQL has no equivalent of these statements, and they change no result.
TESSERA_STATEMENT = re.compile(r"SELECT \w+_table\(|\(escrow =|\(expiry_column =")
ROLE_NAMES = ["clerk", '"Team ""A"""']
NAME_SUFFIXES = ["", "", "", " x", "'; --", '""', "É", "\n\\q ", "$$"]
VALUES = {
    "int": ["1", "-7", "2147483647"],
    "numeric(8, 2)": ["19.90", "'NaN'"],
    "float8": ["0.1", "'-0'", "1e300"],
    "text": ["''", r"E'a\t\\N\n\\.'", "'\"(,)'"],
    "citext": ["'Root'", "'ROOT'"],
    "timestamptz": ["'2026-01-02 03:04:05.6+09'", "'infinity'"],
    "interval": ["'-1 day +2 hours'", "'1 month'"],
    "jsonb": ["'{\"a\": [1.10, null]}'", "'null'"],
    "text[]": ["'[0:1]={NULL,\"NULL\"}'", "'{}'"],
}


class SchemaGenerator:
    """Chooses each statement from the current catalog. The server refuses many of them.

    With `postgres_connection`, a statement takes effect on both servers or on neither.
    """

    row_order = "item"

    def __init__(self, connection, seed, postgres_connection=None):
        self.connection = connection
        self.postgres_connection = postgres_connection
        self.generator = random.Random(seed)
        self.choose = self.generator.choice
        self.numbers = itertools.count()

    def choose_row(self, query):
        """Raises IndexError if `query` has no rows."""
        return self.choose(sorted(self.connection.execute(query).fetchall()))

    def generate_name(self):
        # Few distinct names let columns, aliases and overloads collide.
        if self.generator.randrange(3) == 0:
            return self.choose(["item", "label", "amount", '"end"'])
        return f'"n{next(self.numbers)}{self.choose(NAME_SUFFIXES)}"'

    def generate_qualified_name(self):
        return f"{self.choose(['public', 'other'])}.{self.generate_name()}"

    def choose_relation(self, kinds):
        return self.choose_row(f"""
            SELECT oid::regclass::text FROM pg_class
            WHERE oid >= 16384 AND strpos('{kinds}', relkind::text) > 0""")[0]

    def choose_column(self, kinds="rp"):
        """Returns the relation, the column and its type."""
        return self.choose_row(f"""
            SELECT oid::regclass::text, quote_ident(attname), atttypid::regtype::text
            FROM pg_class JOIN pg_attribute ON attrelid = oid AND attnum > 0 AND NOT attisdropped
            WHERE oid >= 16384 AND strpos('{kinds}', relkind::text) > 0""")

    def choose_defined_type(self, kinds="edc"):
        return self.choose_row(f"""
            SELECT oid::regtype::text FROM pg_type
            WHERE oid >= 16384 AND strpos('{kinds}', typtype::text) > 0
                AND typnamespace::regnamespace::text IN ('public', 'other')""")[0]

    def choose_type(self):
        if self.generator.randrange(4) > 0:
            return self.choose(list(VALUES))
        return self.choose_defined_type() + self.choose(["", "", "[]"])

    def choose_function(self, result_type):
        """Returns the name and the signature."""
        return self.choose_row(f"""
            SELECT pronamespace::regnamespace::text || '.' || quote_ident(proname),
                oid::regprocedure::text
            FROM pg_proc WHERE oid >= 16384 AND prorettype::regtype::text LIKE '{result_type}'
                AND oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')""")

    def generate_value(self, type_name):
        """Returns NULL for a user-defined type that accepts none of the literals."""
        for name, values in VALUES.items():
            if self.connection.execute(
                    "SELECT %s::regtype = %s::regtype", [name, type_name]).fetchone()[0]:
                return f"({self.choose(values)})::{type_name}"
        for literal in ["'low'", "'(1,\"a b\")'", "'{low}'", "'{\"(1,)\"}'", "'5'"]:
            if self.try_statement(f"SELECT {literal}::{type_name}"):
                return f"{literal}::{type_name}"
        return f"NULL::{type_name}"

    def generate_text(self, value, type_name):
        """Returns an expression of the type text that depends on `value`."""
        return self.choose([
            lambda: f"({value})::text",
            lambda: f"({value} = {self.generate_value(type_name)})::text",
            lambda: f"({value} IS DISTINCT FROM {self.generate_value(type_name)})::text",
            lambda: f"{self.choose_function('text')[0]}({value})",
            lambda: f"{self.choose_function('text')[0]}({value})",
        ])()

    def generate_query(self):
        relation, column, type_name = self.choose_column("rpvm")
        other, other_column, _ = self.choose_column("rpvm")
        text = self.generate_text(f"a.{column}", type_name)
        return self.choose([
            lambda: f"SELECT * FROM {relation} a",
            lambda: f"SELECT {text} FROM {relation} a",
            lambda: f"SELECT to_jsonb(a), {other_column} FROM {relation} a, {other} b",
            lambda: f"SELECT * FROM {relation} a NATURAL LEFT JOIN {other} b",
            lambda: f"SELECT {column} IS NULL, count(*) FROM {relation} GROUP BY {column}",
            lambda: f"SELECT * FROM {relation} item ORDER BY {self.row_order}",
            lambda: f"WITH w AS (TABLE {relation}) SELECT {text} FROM w a UNION SELECT 'x'",
            lambda: f"""SELECT to_jsonb(f), {other_column}
                        FROM {self.choose_function('%')[0]}() f, {other} b""",
        ])()

    def generate_table(self):
        columns = ["id int" + self.choose(
            ["", " PRIMARY KEY", " PRIMARY KEY", " GENERATED BY DEFAULT AS IDENTITY"])]
        for _ in range(self.generator.randrange(1, 4)):
            columns.append(f"{self.generate_name()} {self.choose_type()}")
        return f"CREATE TABLE {self.generate_qualified_name()} ({', '.join(columns)})"

    def generate_type(self):
        name, base_type = self.generate_qualified_name(), self.choose_type()
        return self.choose([
            lambda: f"CREATE TYPE {name} AS ENUM ('low', 'it''s')",
            lambda: f"CREATE TYPE {name} AS (amount int, {self.generate_name()} {base_type})",
            lambda: f"CREATE DOMAIN {name} AS {base_type} DEFAULT {self.generate_value(base_type)}",
            lambda: f"""CREATE DOMAIN {name} AS {base_type}
                        CHECK ({self.generate_text('VALUE', base_type)} <> 'x')""",
            lambda: f"CREATE SEQUENCE {name} AS int START 5 INCREMENT 3",
        ])()

    def generate_routine(self):
        name, type_name = self.generate_qualified_name(), self.choose_type()
        header = f"CREATE OR REPLACE FUNCTION {name}(value {type_name}) RETURNS text"
        return self.choose([
            lambda: f"{header} IMMUTABLE LANGUAGE sql AS 'SELECT ''f{next(self.numbers)}'''",
            lambda: f"{header} IMMUTABLE RETURN {self.generate_text('value', type_name)}",
            lambda: f"""{header} BEGIN ATOMIC
                        SELECT min(q::text) FROM ({self.generate_query()}) q; END""",
            lambda: f"""CREATE FUNCTION {name}()
                        RETURNS SETOF {(table := self.choose_relation('rp'))}
                        LANGUAGE sql SET search_path = public AS $body$TABLE {table}$body$""",
            lambda: f"""CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql
                        AS 'BEGIN NEW.id := NEW.id + 1000; RETURN NEW; END'""",
            lambda: f"CREATE AGGREGATE {name}(int) (sfunc = int4pl, stype = int, initcond = 7)",
        ])()

    def generate_table_change(self):
        table, column, type_name = self.choose_column()
        text = self.generate_text(column, type_name)
        alter = f"ALTER TABLE {table}"
        return self.choose([
            lambda: f"{alter} ADD {self.generate_name()} text DEFAULT 'added'",
            lambda: f"{alter} ADD {self.generate_name()} text GENERATED ALWAYS AS ({text}) STORED",
            lambda: f"""{alter} ADD {self.generate_name()} bigint
                        DEFAULT nextval($name${self.choose_relation('S')}$name$)""",
            lambda: f"{alter} ALTER {column} SET DEFAULT {self.generate_value(type_name)}",
            lambda: f"{alter} ALTER {column} SET (escrow = true)",
            lambda: f"{alter} ALTER {column} TYPE text",
            lambda: f"{alter} DROP {column}",
            lambda: f"{alter} RENAME {column} TO {self.generate_name()}",
            lambda: f"{alter} ADD CHECK ({text} <> 'true') {self.choose(['', 'NOT VALID'])}",
            lambda: f"{alter} ADD UNIQUE (id, {column}) {self.choose(['', 'DEFERRABLE'])}",
            lambda: f"""{alter} ADD FOREIGN KEY (id) REFERENCES {self.choose_relation('rp')}
                        {self.choose(['ON DELETE CASCADE', 'NOT VALID'])}""",
            lambda: f"{alter} REPLICA IDENTITY FULL",
            lambda: f"CREATE INDEX ON {table} (({text})) WHERE {text} <> 'x'",
            lambda: f"SELECT create_distributed_table($name${table}$name$, 'id')",
            lambda: f"CREATE PUBLICATION {self.generate_name()} FOR TABLE {table}",
            lambda: f"""CREATE TRIGGER {self.generate_name()} BEFORE INSERT ON {table} FOR EACH ROW
                        WHEN ({self.generate_text(f'NEW.{column}', type_name)} <> 'x')
                        EXECUTE FUNCTION {self.choose_function('trigger')[0]}()""",
        ])()

    def generate_object_change(self):
        kind, name = self.choose([
            lambda: ("TABLE", self.choose_relation("rp")),
            lambda: ("VIEW", self.choose_relation("v")),
            lambda: ("MATERIALIZED VIEW", self.choose_relation("m")),
            lambda: ("SEQUENCE", self.choose_relation("S")),
            lambda: ("TYPE", self.choose_defined_type()),
            lambda: ("FUNCTION", self.choose_function("%")[1]),
        ])()
        granted_object = f"{'TABLE' if kind.endswith('VIEW') else kind} {name}"
        return self.choose([
            f"ALTER {kind} {name} RENAME TO {self.generate_name()}",
            f"ALTER {kind} {name} SET SCHEMA other",
            f"ALTER {kind} {name} OWNER TO {self.choose(ROLE_NAMES)}",
            f"COMMENT ON {kind} {name} IS 'it''s; a\n\\. comment'",
            f"GRANT ALL ON {granted_object} TO {self.choose(ROLE_NAMES)} WITH GRANT OPTION",
            f"SET LOCAL ROLE clerk; GRANT ALL ON {granted_object} TO {ROLE_NAMES[1]}",
            f"REVOKE ALL ON {granted_object} FROM PUBLIC",
        ])

    def generate_type_change(self):
        return self.choose([
            lambda: f"ALTER TYPE {self.choose_defined_type('e')} ADD VALUE 'x' BEFORE 'low'",
            lambda: f"ALTER TYPE {self.choose_defined_type('e')} RENAME VALUE 'low' TO 'a,b'",
            lambda: f"ALTER TYPE {self.choose_defined_type('c')} ADD ATTRIBUTE label text",
            lambda: f"ALTER DOMAIN {self.choose_defined_type('d')} DROP DEFAULT",
            lambda: f"""ALTER DOMAIN {self.choose_defined_type('d')}
                        ADD CHECK (VALUE::text <> '1') NOT VALID""",
        ])()

    def generate_view(self):
        columns = self.choose(["", "", f"({self.generate_name()})"])
        return (f"CREATE OR REPLACE VIEW {self.generate_qualified_name()} {columns} "
                f"AS {self.generate_query()}")

    def generate_insertion(self):
        table, column, type_name = self.choose_column()
        return (f"INSERT INTO {table} (id, {column}) "
                f"VALUES ({self.generator.randrange(9)}, {self.generate_value(type_name)})")

    def try_statement(self, statement):
        mirror = None if TESSERA_STATEMENT.search(statement) else self.postgres_connection
        has_reached_tessera = False
        try:
            with mirror.transaction() if mirror else contextlib.nullcontext():
                if mirror:
                    mirror.execute(f"{statement}; SET CONSTRAINTS ALL IMMEDIATE")
                has_reached_tessera = True
                self.connection.execute(statement)
        except psycopg.Error as error:
            is_internal = error.sqlstate is None or error.sqlstate.startswith("XX")
            assert not (has_reached_tessera and is_internal), (statement, error)
            return False
        return True

    def list_generators(self):
        return [
            self.generate_table, self.generate_type, self.generate_type_change,
            *[self.generate_routine, self.generate_view, self.generate_object_change] * 2,
            *[self.generate_table_change, self.generate_insertion] * 4,
        ]

    def create_schema(self, statement_count):
        assert self.try_statement("""
            CREATE EXTENSION citext; CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist;
            CREATE SCHEMA other; GRANT ALL ON SCHEMA public, other TO PUBLIC""")
        generators = self.list_generators()
        for _ in range(statement_count):
            try:
                statement = self.choose(generators)()
            except IndexError:
                continue
            if self.try_statement(statement):
                print(f"{statement};")
