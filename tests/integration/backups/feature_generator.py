"""Adds partitions, access control, materialized views and further indexes to generated schemas."""

from .schema_generator import ROLE_NAMES, SchemaGenerator

# A partition can have no identity, and no comment on an inherited index.
LIKE_OPTIONS = "INCLUDING ALL EXCLUDING IDENTITY EXCLUDING COMMENTS"
BYTE_COLLATIONS = ['"C"', '"default"']
LINGUISTIC_COLLATIONS = ['"de-x-icu"', '"und-x-icu"']


class FeatureGenerator(SchemaGenerator):
    def __init__(self, connection, seed, postgres_connection=None):
        super().__init__(connection, seed, postgres_connection)
        self.collations = BYTE_COLLATIONS
        # Ordering records by a linguistic collation gives 0A000.
        if seed % 2 == 1:
            self.collations, self.row_order = BYTE_COLLATIONS + LINGUISTIC_COLLATIONS, "item::text"

    def generate_condition(self, column, type_name):
        return self.choose([
            lambda: f"id % 3 <> {self.generator.randrange(3)}",
            lambda: f"{column} IS NOT NULL",
            lambda: f"{column} <> {self.generate_value(type_name)}",
            lambda: f"{self.generate_text(column, type_name)} <> 'true'",
        ])()

    def generate_partitioned_table(self):
        definition = self.generate_table()
        return f"{definition} PARTITION BY {self.choose(['RANGE', 'LIST', 'HASH'])} (id)"

    def choose_parent(self):
        """Returns a partitioned table, and the bounds of a new partition."""
        parent, strategy = self.choose_row(
            "SELECT partrelid::regclass::text, partstrat::text FROM pg_partitioned_table")
        number = self.generator.randrange(3)
        if strategy == "h":
            return parent, f"FOR VALUES WITH (MODULUS 2, REMAINDER {number % 2})"
        if self.generator.randrange(3) == 0:
            return parent, "DEFAULT"
        if strategy == "l":
            return parent, f"FOR VALUES IN ({number}, {number + 3}, {number + 20})"
        return parent, f"FOR VALUES FROM ({3 * number or 'MINVALUE'}) TO ({3 * number + 3})"

    def generate_partition(self):
        parent, bounds = self.choose_parent()
        key = self.choose(["", "", "", "PARTITION BY RANGE (id)", "PARTITION BY LIST (id)"])
        return f"CREATE TABLE {self.generate_qualified_name()} PARTITION OF {parent} {bounds} {key}"

    def generate_partition_change(self):
        parent, bounds = self.choose_parent()
        name = self.generate_qualified_name()
        ancestor, partition, old_bounds = self.choose_row("""
            SELECT inhparent::regclass::text, oid::regclass::text, pg_get_expr(relpartbound, oid)
            FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE relkind IN ('r', 'p')""")
        detachment = f"ALTER TABLE {ancestor} DETACH PARTITION {partition}"
        return self.choose([
            lambda: detachment,
            lambda: f"""{detachment}; {self.generate_write()};
                        ALTER TABLE {ancestor} ATTACH PARTITION {partition} {old_bounds}""",
            lambda: f"""CREATE TABLE {name} (LIKE {ancestor} {LIKE_OPTIONS});
                        INSERT INTO {name} (id) SELECT id FROM {partition}; DROP TABLE {partition};
                        ALTER TABLE {ancestor} ATTACH PARTITION {name} {old_bounds}""",
            lambda: f"ALTER TABLE {parent} ATTACH PARTITION {self.choose_relation('rp')} {bounds}",
            lambda: f"""CREATE TABLE {name} (LIKE {parent} {LIKE_OPTIONS});
                        ALTER TABLE {parent} ATTACH PARTITION {name} {bounds}""",
            lambda: f"TRUNCATE {partition}",
            lambda: f"DROP TABLE {partition}",
        ])()

    def generate_access_change(self):
        table, column, type_name = self.choose_column()
        condition = self.choose([
            lambda: self.generate_condition(column, type_name),
            lambda: self.generate_condition(column, type_name),
            lambda: f"id IN (SELECT id FROM {self.choose_relation('rpm')})",
        ])()
        role = self.choose(ROLE_NAMES + ["clerk", "PUBLIC"])
        policy = f"""ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; GRANT ALL ON {table} TO clerk;
                     CREATE POLICY {self.generate_name()} ON {table}"""
        relation, granted_column, _ = self.choose_column("rpvm")
        privilege = self.choose(["SELECT", "SELECT", "INSERT", "UPDATE", "REFERENCES", "ALL"])
        privileges = f"{privilege} ({granted_column}) ON {relation}"
        return self.choose([
            lambda: f"{policy} TO {role} USING ({condition})",
            lambda: f"{policy} AS RESTRICTIVE FOR SELECT USING ({condition})",
            lambda: f"{policy} FOR INSERT TO {role} WITH CHECK ({condition})",
            lambda: "ALTER POLICY {} ON {} RENAME TO {}".format(*self.choose_row(
                "SELECT quote_ident(polname), polrelid::regclass::text FROM pg_policy"),
                self.generate_name()),
            lambda: f"ALTER TABLE {table} FORCE ROW LEVEL SECURITY",
            lambda: f"GRANT {privileges} TO {role}",
            lambda: f"GRANT {privileges} TO clerk WITH GRANT OPTION",
            lambda: f"SET LOCAL ROLE clerk; GRANT {privileges} TO {ROLE_NAMES[1]}",
            lambda: f"REVOKE {privileges} FROM {role} CASCADE",
        ])()

    def generate_materialized_view(self):
        return self.choose([
            lambda: f"""CREATE MATERIALIZED VIEW {self.generate_qualified_name()}
                        AS {self.generate_query()} {self.choose(['', '', 'WITH NO DATA'])}""",
            lambda: f"REFRESH MATERIALIZED VIEW {self.choose_relation('m')}",
            lambda: "CREATE INDEX ON {} ({})".format(*self.choose_column("m")),
        ])()

    def generate_index(self):
        table, column, type_name = self.choose_column()
        text = self.generate_text(column, type_name)
        predicate = self.choose(["", f"WHERE ({self.generate_condition(column, type_name)})"])
        index = f"CREATE INDEX ON {table}"
        return self.choose([
            f"{index} USING gin ({column}) {predicate}",
            f"{index} USING gin ({column} jsonb_path_ops)",
            f"{index} USING gin (({text}) gin_trgm_ops) {predicate}",
            f"{index} USING gin (to_tsvector('english', {text}), (ARRAY[id]))",
            f"{index} (({text}) COLLATE {self.choose(self.collations)})",
            f"CREATE UNIQUE INDEX ON {table} (id, {column}) {predicate}",
            f"ALTER TABLE {table} ADD EXCLUDE (id WITH =, {column} WITH =) {predicate}",
            f"""ALTER TABLE {table} ADD EXCLUDE USING gist (({text}) WITH =,
                int4range(id, id + 1) WITH &&) {predicate} {self.choose(['', 'DEFERRABLE'])}""",
        ])

    def generate_collation_change(self):
        table, column, _ = self.choose_column()
        type_name = f"text COLLATE {self.choose(self.collations)}"
        return self.choose([
            f"ALTER TABLE {table} ADD {self.generate_name()} {type_name} DEFAULT 'Ä'",
            f"ALTER TABLE {table} ALTER {column} TYPE {type_name}",
            f"CREATE DOMAIN {self.generate_qualified_name()} AS {type_name} CHECK (VALUE < 'z')",
            f"""CREATE VIEW {self.generate_qualified_name()} AS SELECT id,
                {column}::{type_name} AS label, {column}::{type_name} < 'B' FROM {table}""",
        ])

    def generate_merge(self, source_id):
        table, column, type_name = self.choose_column()
        value = self.generate_value(type_name)
        action = self.choose([f"UPDATE SET {column} = {value}", "DELETE", "DO NOTHING"])
        return f"""MERGE INTO {table} a USING (SELECT {source_id} AS number) b ON a.id = b.number
            WHEN MATCHED AND {self.generate_condition(column, type_name)} THEN {action}
            WHEN NOT MATCHED THEN INSERT (id, {column}) VALUES (b.number, {value})"""

    def generate_merging_routine(self):
        header = f"CREATE FUNCTION {self.generate_qualified_name()}(key int) RETURNS int"
        merge = self.generate_merge("coalesce(key, 4)")
        return self.choose([
            f"{header} BEGIN ATOMIC {merge}; SELECT 1; END",
            f"{header} LANGUAGE plpgsql AS $body$BEGIN {merge}; RETURN 1; END$body$",
        ])

    def generate_publication(self):
        table, column, type_name = self.choose_column()
        columns = self.choose(["", "(id)", f"(id, {column})"])
        row_filter = self.choose(["", f"WHERE ({self.generate_condition(column, type_name)})"])
        target = f"TABLE {table} {columns} {row_filter}"
        return self.choose([
            lambda: f"""CREATE PUBLICATION {self.generate_name()} FOR {target} WITH (
                publish = 'insert', publish_via_partition_root = {self.choose(['on', 'off'])})""",
            lambda: "ALTER PUBLICATION {} ADD {}".format(
                *self.choose_row("SELECT quote_ident(pubname) FROM pg_publication"), target),
        ])()

    def generate_expiry(self):
        """No generated value expires."""
        table, column = self.choose_row("""
            SELECT oid::regclass::text, quote_literal(attname)
            FROM pg_class JOIN pg_attribute ON attrelid = oid AND NOT attisdropped
            WHERE oid >= 16384 AND relkind IN ('r', 'p') AND atttypid = 'timestamptz'::regtype""")
        return f"ALTER TABLE {table} SET (expiry_column = {column}, expiry_age = '1000 years')"

    def generate_storage_change(self):
        table, column, _ = self.choose_column()
        index = self.choose_relation("iI")
        alter = f"ALTER TABLE {table}"
        return self.choose([
            f"SELECT undistribute_table($name${table}$name$)",
            f"SELECT create_reference_table($name${table}$name$)",
            f"CREATE INDEX ON {table} ({column}) /* tessera: global */",
            f"{alter} ADD PRIMARY KEY (id)",
            f"{alter} ALTER id TYPE bigint",
            f"{alter} ALTER {column} SET NOT NULL",
            f"{alter} DROP {column} CASCADE",
            f"{alter} SET UNLOGGED",
            f"{alter} SET (fillfactor = 70)",
            f"{alter} {self.choose(['DISABLE', 'ENABLE'])} TRIGGER USER",
            f"TRUNCATE {table} RESTART IDENTITY CASCADE",
            f"COMMENT ON COLUMN {table}.{column} IS 'column'",
            f"COMMENT ON INDEX {index} IS 'index'",
            f"ALTER INDEX {index} RENAME TO {self.generate_name()}",
            f"REINDEX INDEX {index}",
            f"DROP INDEX {index}",
        ])

    def generate_constraint_change(self):
        table, name = self.choose_row("""
            SELECT conrelid::regclass::text, quote_ident(conname) FROM pg_constraint
            WHERE conrelid >= 16384""")
        return self.choose([
            f"ALTER TABLE {table} VALIDATE CONSTRAINT {name}",
            f"ALTER TABLE {table} RENAME CONSTRAINT {name} TO {self.generate_name()}",
            f"ALTER TABLE {table} DROP CONSTRAINT {name} CASCADE",
            f"COMMENT ON CONSTRAINT {name} ON {table} IS 'constraint'",
        ])

    def generate_write(self):
        table, column, type_name = self.choose_column()
        number = self.generator.randrange(9)
        return self.choose([
            lambda: f"UPDATE {table} SET id = {number} WHERE id = {self.generator.randrange(9)}",
            lambda: f"UPDATE {table} SET {column} = {self.generate_value(type_name)} WHERE id > 4",
            lambda: f"DELETE FROM {table} WHERE id = {number}",
            lambda: f"INSERT INTO {table} (id) SELECT generate_series({number}, 8, 2)",
            lambda: self.generate_merge(number),
        ])()

    def list_generators(self):
        return super().list_generators() + [
            self.generate_partitioned_table, *[self.generate_partition_change] * 2,
            self.generate_materialized_view, self.generate_collation_change,
            self.generate_merging_routine, self.generate_publication, self.generate_expiry,
            *[self.generate_partition, self.generate_access_change, self.generate_index,
              self.generate_write, self.generate_storage_change] * 3,
            self.generate_constraint_change,
        ]
