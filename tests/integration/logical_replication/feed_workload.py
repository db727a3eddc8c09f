"""Seeded transactions on partitioned and plain tables whose publications keep changing."""

import itertools
import random

KEY_COLUMN_NAMES = ("id", "year", "month")
KEY_COLUMNS = "id int NOT NULL, year int NOT NULL, month int NOT NULL"
PRIMARY_KEY = "PRIMARY KEY (id, year, month)"
COLUMNS = f"{KEY_COLUMNS}, amount int, note text, {PRIMARY_KEY}"
# By name, the parent, the bound and the partition key.
PARTITIONS = {
    "year_1": ("sales", "FOR VALUES IN (1)", ""),
    "year_2": ("sales", "FOR VALUES IN (2)", "PARTITION BY LIST (month)"),
    "month_1": ("year_2", "FOR VALUES IN (1)", ""),
    "month_2": ("year_2", "FOR VALUES IN (2)", ""),
    "year_3": ("sales", "FOR VALUES IN (3)", ""),
    "other_years": ("sales", "DEFAULT", ""),
}
TABLE_NAMES = ["sales", "items", *PARTITIONS]
# Other definitions of a table that can be attached.
COLUMN_LAYOUTS = [
    f"({COLUMNS})",
    f"(dropped int, {COLUMNS}); ALTER TABLE {{name}} DROP dropped",
    f"(note text, amount int, {KEY_COLUMNS}, {PRIMARY_KEY})",
]
ROUTINES = """
    CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO history VALUES (coalesce(NEW.id, OLD.id), TG_OP);
        RETURN NULL;
    END $$;
    CREATE FUNCTION raise_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.amount := NEW.amount + 1;
        RETURN NEW;
    END $$"""
ROW_FILTERS = ["id % 2 = 0", "id > 6 OR month = 1", "amount % 3 <> 0", "year < 3"]
COLUMN_LISTS = ["id, year, month", "id, year, month, amount", "note, month, year, id"]


class FeedWorkload:
    """Its statements can fail, because it does not track which objects exist."""

    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.numbers = itertools.count(100)
        self.has_full_identity = self.generator.random() < 0.5
        # Different column lists for one table would end the stream.
        self.has_column_lists = self.generator.random() < 0.3
        self.has_primary_keys = not self.has_full_identity or self.generator.random() < 0.7
        self.publication_names = ["first"] if self.has_column_lists else ["first", "second"]

    def choose_table(self):
        return self.generator.choice(["sales", "sales", "items", *TABLE_NAMES])

    def set_identity(self, name):
        identity = "FULL" if self.has_full_identity else "DEFAULT"
        return f"ALTER TABLE {name} REPLICA IDENTITY {identity}"

    def create_partition(self, name):
        parent, bound, key = PARTITIONS[name]
        return f"CREATE TABLE {name} PARTITION OF {parent} {bound} {key}; {self.set_identity(name)}"

    def create_plain_table(self, name):
        layout = self.generator.choice(COLUMN_LAYOUTS).format(name=name)
        if not self.has_primary_keys:
            layout = layout.replace(f", {PRIMARY_KEY}", "")
        return f"CREATE TABLE {name} {layout}; {self.set_identity(name)}"

    def generate_schema(self):
        columns = COLUMNS if self.has_primary_keys else COLUMNS.replace(f", {PRIMARY_KEY}", "")
        statements = [
            f"CREATE TABLE sales ({columns}) PARTITION BY LIST (year)",
            self.set_identity("sales"),
            *map(self.create_plain_table, ["items", "year_3"]),
            *(self.create_partition(name) for name in PARTITIONS if name != "year_3"),
            "CREATE TABLE history (id int, operation text)",
            "ALTER TABLE history REPLICA IDENTITY FULL",
            ROUTINES,
            *(f"SELECT create_distributed_table('{name}', 'id')"
              for name in ("sales", "items", "year_3") if self.generator.random() < 0.6),
            *map(self.generate_insertion, ["sales", "sales", "items", "year_3"]),
        ]
        for name in self.publication_names:
            members = self.generator.choice(["TABLE sales, items, history"] * 2 + [
                "TABLE year_2, year_3", "TABLE year_1, month_2, items", "ALL TABLES"])
            via_root = self.generator.random() < 0.5
            statements.append(f"""CREATE PUBLICATION {name} FOR {members}
                                  WITH (publish_via_partition_root = {via_root})""")
        return statements

    def generate_row(self, name):
        """Returns the values of a row that is within the bounds of the table `name`."""
        year, month = self.generator.randint(1, 4), self.generator.randint(1, 2)
        if name.startswith("year"):
            year = int(name[-1])
        elif name.startswith("month"):
            year, month = 2, int(name[-1])
        elif name == "other_years":
            year = 4
        return f"({self.generator.randrange(12)}, {year}, {month}, {next(self.numbers)})"

    def generate_insertion(self, name):
        rows = ", ".join(self.generate_row(name) for _ in range(self.generator.randint(1, 5)))
        return f"INSERT INTO {name} (id, year, month, amount) VALUES {rows} ON CONFLICT DO NOTHING"

    def generate_write(self):
        name, number = self.choose_table(), next(self.numbers)
        condition = f"id % 3 = {number % 3}"
        return self.generator.choice([
            *[self.generate_insertion(name)] * 5,
            f"""INSERT INTO {name} AS t (id, year, month, amount) VALUES {self.generate_row(name)}
                ON CONFLICT (id, year, month) DO UPDATE SET amount = t.amount + 1""",
            f"UPDATE {name} SET amount = amount + 1 WHERE {condition}",
            f"UPDATE {name} SET note = 'n{number}' WHERE {condition}",
            f"UPDATE {name} SET year = {self.generator.randint(1, 4)} WHERE id = {number % 12}",
            f"""UPDATE {name} SET id = id + {100 * number}, month = 3 - month
                WHERE id = {number % 12}""",
            f"DELETE FROM {name} WHERE id % 5 = {number % 5}",
            f"""MERGE INTO {name} AS t
                USING (VALUES {self.generate_row(name)}) AS s (id, year, month, amount)
                ON t.id = s.id AND t.year = s.year
                WHEN MATCHED AND t.amount % 3 = 0 THEN DELETE
                WHEN MATCHED AND t.amount % 3 = 1 THEN UPDATE SET amount = s.amount
                WHEN MATCHED THEN UPDATE SET id = t.id + {100 * number}, month = 3 - t.month
                WHEN NOT MATCHED THEN INSERT (id, year, month, amount)
                    VALUES (s.id, s.year, s.month, s.amount)""",
        ])

    def generate_bulk_write(self):
        name, number = self.choose_table(), next(self.numbers)
        rows = {self.generate_row(name).strip("()").replace(" ", "") for _ in range(3)}
        copy = f"COPY {name} (id, year, month, amount) FROM STDIN CSV; {' '.join(sorted(rows))}"
        year_and_month = ",".join(self.generate_row(name).split(",")[1:3])
        return self.generator.choice([
            [copy],
            [f"TRUNCATE {name}", copy],
            [f"""INSERT INTO {name} (id, year, month, amount, note)
                 SELECT -1000 * {number} - g, {year_and_month}, g, repeat('x', 2000)
                 FROM generate_series(1, 700) AS g""",
             self.generate_write(), f"DELETE FROM {name} WHERE id < 0 AND amount > 2"],
            ["CREATE TABLE history_copy AS SELECT * FROM history",
             "ALTER TABLE history_copy REPLICA IDENTITY FULL", "DELETE FROM history_copy",
             "DROP TABLE history_copy"],
        ])

    def generate_partition_change(self):
        name = self.generator.choice(list(PARTITIONS))
        parent, bound, _ = PARTITIONS[name]
        attachment = f"ALTER TABLE {parent} ATTACH PARTITION {name} {bound}"
        detachment = f"ALTER TABLE {parent} DETACH PARTITION {name}"
        return self.generator.choice([
            *[[attachment]] * 4,
            *[[detachment]] * 2,
            *[[f"TRUNCATE {self.choose_table()}"]] * 3,
            [f"TRUNCATE {name}, {self.choose_table()}"],
            [detachment, self.generate_insertion(name), attachment],
            [f"DROP TABLE {name}"],
            [f"DROP TABLE {name}", self.create_partition(name)],
            [f"DROP TABLE {name}", self.create_plain_table(name), self.generate_insertion(name)],
            *[[self.create_partition(name)]] * 3,
        ])

    def generate_member(self, name):
        has_list = self.has_column_lists and self.generator.random() < 0.5
        columns = f"({self.generator.choice(COLUMN_LISTS)})" if has_list else ""
        has_filter = self.generator.random() < 0.4
        return f"{name} {columns} " + has_filter * f"WHERE ({self.generator.choice(ROW_FILTERS)})"

    def generate_publication_change(self):
        names = self.generator.sample(TABLE_NAMES, self.generator.randint(1, 4))
        # In PostgreSQL, a publication without actions still chooses the names for another one.
        is_disabled = len(self.publication_names) == 1 and self.generator.random() < 0.3
        actions = "" if is_disabled else "insert, update, delete, truncate"
        action = self.generator.choice([
            *[f"SET TABLE {', '.join(map(self.generate_member, names))}, history"] * 2,
            *[f"ADD TABLE {self.generate_member(names[0])}"] * 2,
            f"DROP TABLE {names[0]}",
            f"SET (publish_via_partition_root = {self.generator.random() < 0.5})",
            f"SET (publish = '{actions}')",
        ])
        return [f"ALTER PUBLICATION {self.generator.choice(self.publication_names)} {action}"]

    def generate_definition_change(self):
        name, root = self.choose_table(), self.generator.choice(["sales", "items"])
        write = self.generate_write()
        # After the rename of a partitioned table, PostgreSQL can keep sending its old name.
        leaf = self.generator.choice(["items", "year_1", "month_1", "year_3"])
        return self.generator.choice([
            [f"ALTER TABLE {root} ALTER amount TYPE int USING amount + 0"],
            [f"ALTER TABLE {root} ADD extra int DEFAULT 7", write,
             f"ALTER TABLE {root} DROP extra"],
            [f"ALTER TABLE {root} DROP note CASCADE", write, f"ALTER TABLE {root} ADD note text"],
            [f"ALTER TABLE {root} RENAME note TO remark", write,
             f"ALTER TABLE {root} RENAME remark TO note"],
            [f"ALTER TABLE {leaf} RENAME TO renamed", write,
             self.generator.choice(["TRUNCATE renamed", "UPDATE renamed SET amount = amount + 1"]),
             f"ALTER TABLE renamed RENAME TO {leaf}"],
            [f"CREATE UNIQUE INDEX amounts ON {root} (id, year, month, amount)"],
            ["DROP INDEX amounts"],
            [f"SELECT create_distributed_table('{root}', 'id')"],
            [f"SELECT undistribute_table('{root}')"],
            [f"""CREATE TRIGGER record_{name} AFTER INSERT OR UPDATE OR DELETE ON {name}
                 FOR EACH ROW EXECUTE FUNCTION record_change()"""],
            [f"""CREATE TRIGGER raise_{name} BEFORE INSERT OR UPDATE ON {name}
                 FOR EACH ROW EXECUTE FUNCTION raise_amount()"""],
            [f"DROP TRIGGER record_{name} ON {name}"],
            ["CREATE MATERIALIZED VIEW totals AS SELECT year, count(*) FROM sales GROUP BY year"],
            ["REFRESH MATERIALIZED VIEW totals"],
            ["DROP MATERIALIZED VIEW totals"],
        ])

    def generate_steps(self):
        [generate] = self.generator.choices(
            [lambda: [self.generate_write()], self.generate_partition_change,
             self.generate_publication_change, self.generate_definition_change,
             self.generate_bulk_write],
            weights=[20, 8, 4, 5, 1])
        return generate()

    def generate_transaction(self):
        """Returns its statements, without BEGIN and COMMIT."""
        statements = []
        for _ in range(self.generator.choice([1, 2, 5, 10])):
            steps = self.generate_steps()
            if self.generator.random() < 0.15:
                end = self.generator.choice(["ROLLBACK TO", "RELEASE"])
                steps = ["SAVEPOINT step", *steps, *self.generate_steps(), f"{end} step"]
            statements += steps
        return statements
