"""Generates random queries whose results, as multisets of rows, are determined by the data."""

import random
from dataclasses import dataclass, field

TABLE_NAMES = ["t1", "t2", "t3", "t4"]
TABLE_COLUMNS = {"k": "number", "j": "number", "a": "number", "n": "number", "s": "text"}
TABLE_DEFINITIONS = [
    "t1 (k int, j int, a int, n numeric(6, 1), s text, PRIMARY KEY (k, j))",
    "t2 (k bigint, j int, a bigint, n numeric(6, 1), s varchar(9), PRIMARY KEY (k, j))",
    "t3 (k int, j int, a int, n numeric(6, 1), s text)",
    "t4 (k int, j bigint, a smallint, n numeric(6, 1), s text, PRIMARY KEY (j, k))",
]
JOIN_KINDS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
COMPARISONS = ["=", "=", "=", "<", "<=", ">", "<>"]


@dataclass
class Scope:
    """The references that a clause can use, by kind of value."""

    numbers: list[str] = field(default_factory=list)
    texts: list[str] = field(default_factory=list)

    def __add__(self, other: "Scope") -> "Scope":
        return Scope(self.numbers + other.numbers, self.texts + other.texts)


def generate_rows(generator: random.Random, table_name: str, row_count: int) -> str:
    """Returns a VALUES list with duplicate join keys, keys without a match, and NULLs."""
    def choose_nullable(value: object) -> object:
        return "NULL" if generator.random() < 0.15 else value

    rows = []
    for k, j in generator.sample([(k, j) for k in range(7) for j in range(7)], row_count):
        keys = [choose_nullable(k), choose_nullable(j)] if table_name == "t3" else [k, j]
        values = [generator.randrange(7), generator.randrange(12) / 2,
                  f"'{generator.choice('abcd')}'"]
        rows.append(f"({', '.join(map(str, keys + [choose_nullable(v) for v in values]))})")
    return "VALUES " + ", ".join(rows)


class QueryGenerator:
    """Every generated FROM item and query has the columns of TABLE_COLUMNS."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.name_count = 0
        self.relation_names = list(TABLE_NAMES)

    def is_chosen(self, probability: float) -> bool:
        return self.random.random() < probability

    def create_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def choose_number(self, scope: Scope) -> str:
        if not scope.numbers:
            return str(self.random.randrange(7))
        keys = [name for name in scope.numbers if name.endswith("k")]
        return self.random.choice(keys if keys and self.is_chosen(0.4) else scope.numbers)

    def choose_text(self, scope: Scope) -> str:
        return self.random.choice(scope.texts or ["'b'::text"])

    def generate_number(self, scope: Scope, depth: int) -> str:
        column = self.choose_number(scope)
        choice = self.random.randrange(20)
        if choice == 0:
            return f"({column} + {self.choose_number(scope)})"
        if choice == 1:
            return f"coalesce({column}, {self.random.randrange(7)})"
        if choice == 2:
            return f"({self.random.randrange(7)} + 0)"
        if choice == 3:
            return f"CASE WHEN {self.generate_condition(scope, depth - 1)} THEN {column} END"
        if choice == 4 and depth > 0:
            body, inner = self.generate_correlated_body(scope, depth - 1)
            value = self.choose_number(inner)
            if self.is_chosen(0.3):
                return f"(SELECT {value} {body} ORDER BY 1 LIMIT 1)"
            return f"(SELECT {self.random.choice(['count', 'sum', 'max'])}({value}) {body})"
        return column

    def generate_correlated_body(self, outer: Scope, depth: int) -> tuple[str, Scope]:
        source, inner = self.generate_from(self.random.choice([1, 1, 1, 2]), outer, depth)
        conditions = [self.generate_join_condition(inner, outer, depth)] * self.is_chosen(0.8)
        conditions += [self.generate_condition(inner + outer, depth)] * self.is_chosen(0.3)
        return f"FROM {source} WHERE {' AND '.join(conditions) or 'true'}", inner

    def generate_subquery_test(self, scope: Scope, depth: int) -> str:
        body, inner = self.generate_correlated_body(scope, depth)
        left, right = self.choose_number(scope), self.choose_number(inner)
        negation = self.random.choice(["", "NOT "])
        choice = self.random.randrange(8)
        if choice < 3:
            return f"{negation}EXISTS (SELECT 1 {body}{' LIMIT 1' * self.is_chosen(0.2)})"
        if choice < 6:
            return f"{left} {negation}IN (SELECT {right} {body})"
        if choice == 6:
            return (f"({left}, {self.choose_text(scope)}) {negation}IN "
                    f"(SELECT {right}, {self.choose_text(inner)} {body})")
        quantifier = self.random.choice(["ANY", "ALL"])
        return f"{left} {self.random.choice(COMPARISONS)} {quantifier} (SELECT {right} {body})"

    def generate_condition(self, scope: Scope, depth: int) -> str:
        choice = self.random.randrange(14)
        value = self.generate_number(scope, depth - 1)
        constant = self.random.randrange(7)
        if choice < 3 and depth > 0:
            return self.generate_subquery_test(scope, depth - 1)
        if choice in (3, 4):
            operands = [self.generate_condition(scope, depth - 1) for _ in range(2)]
            return f"({(' OR ' if choice == 3 else ' AND ').join(operands)})"
        if choice == 5:
            return f"{value} IS {self.random.choice(['', 'NOT '])}NULL"
        if choice == 6:
            return f"{value} {self.random.choice(['', 'NOT '])}IN ({constant}, 1, 4)"
        if choice == 7:
            return f"{self.choose_text(scope)} {self.random.choice(COMPARISONS)} 'b'"
        if choice == 8:
            operator = self.random.choice([*COMPARISONS, "IS DISTINCT FROM"])
            return f"{value} {operator} {self.generate_number(scope, depth)}"
        return f"{value} {self.random.choice(COMPARISONS)} {constant}"

    def generate_join_condition(self, left: Scope, right: Scope, depth: int) -> str:
        def compare_columns(operator: str) -> str:
            if self.is_chosen(0.1):
                return f"{self.choose_text(left)} {operator} {self.choose_text(right)}"
            return f"{self.generate_number(left, 0)} {operator} {self.choose_number(right)}"

        conditions = [compare_columns("=" if self.is_chosen(0.9) else "<")]
        conditions += [compare_columns(self.random.choice(COMPARISONS))] * self.is_chosen(0.3)
        conditions += [self.generate_condition(left + right, depth)] * self.is_chosen(0.3)
        return " AND ".join(conditions)

    def generate_item(self, outer: Scope, earlier: Scope, depth: int) -> tuple[str, Scope]:
        alias = self.create_name("r")
        scope = Scope([f"{alias}.{name}" for name in "kjan"], [f"{alias}.s"])
        if depth <= 0 or self.is_chosen(0.7):
            return f"{self.random.choice(self.relation_names)} {alias}", scope
        if earlier.numbers and self.is_chosen(0.4):
            return f"LATERAL ({self.generate_query(earlier + outer, depth - 1)}) {alias}", scope
        return f"({self.generate_query(outer, depth - 1)}) {alias}", scope

    def generate_join(
        self, item_count: int, outer: Scope, earlier: Scope, depth: int
    ) -> tuple[str, Scope]:
        if item_count == 1:
            return self.generate_item(outer, earlier, depth)
        kind = self.random.choice(JOIN_KINDS)
        left_count = item_count - 1 if self.is_chosen(0.7) else self.random.randrange(1, item_count)
        left_text, left = self.generate_join(left_count, outer, earlier, depth)
        visible = earlier if kind in ("RIGHT JOIN", "FULL JOIN") else earlier + left
        right_text, right = self.generate_join(item_count - left_count, outer, visible, depth)
        if item_count == 2 and self.is_chosen(0.2):
            alias = self.create_name("u")
            clause = f"{left_text} {kind} {right_text} USING (k, s)"
            if self.is_chosen(0.2):
                clause = f"{left_text} NATURAL {kind} {right_text}"
            return f"({clause}) {alias}", Scope([f"{alias}.k"], [f"{alias}.s"])
        condition = self.generate_join_condition(left, right, depth)
        if self.is_chosen(0.1):
            condition += f" AND {self.generate_condition(left + right + outer, 0)}"
        return f"({left_text} {kind} {right_text} ON {condition})", left + right

    def generate_from(self, item_count: int, outer: Scope, depth: int) -> tuple[str, Scope]:
        if item_count > 1 and self.is_chosen(0.15):
            left_text, left = self.generate_join(item_count - 1, outer, Scope(), depth)
            right_text, right = self.generate_item(outer, left, depth)
            return f"{left_text}, {right_text}", left + right
        return self.generate_join(item_count, outer, Scope(), depth)

    def generate_window_call(self, scope: Scope, total_order: str) -> str:
        partition = f"PARTITION BY {self.choose_number(scope)} " * self.is_chosen(0.6)
        order = self.choose_number(scope) + self.random.choice(["", " DESC", " NULLS FIRST"])
        value = self.choose_number(scope)
        if self.is_chosen(0.2):
            name = self.random.choice(["rank", "dense_rank"])
            return f"{name}() OVER ({partition}ORDER BY {order})"
        mode = self.random.choice(["RANGE", "GROUPS"] + ["ROWS"] * 2 * bool(total_order))
        calls = [f"{name}({value})" for name in ("sum", "count", "min", "max")]
        if mode == "ROWS":
            order = total_order
            calls += ["row_number()", "ntile(3)", f"lag({value})", f"lead({value}, 2, -1)",
                      f"first_value({value})", f"last_value({value})", f"nth_value({value}, 2)"]
        bounds = ["3 PRECEDING", "1 PRECEDING", "CURRENT ROW", "1 FOLLOWING", "2 FOLLOWING"]
        start, end = sorted(self.random.choices(range(5), k=2))
        frame = (f" {mode} BETWEEN {self.random.choice([bounds[start], 'UNBOUNDED PRECEDING'])}"
                 f" AND {self.random.choice([bounds[end], 'UNBOUNDED FOLLOWING'])}")
        if self.is_chosen(0.2):
            frame += f" EXCLUDE {self.random.choice(['CURRENT ROW', 'GROUP', 'TIES'])}"
        frame *= self.is_chosen(0.8)
        return f"{self.random.choice(calls)} OVER ({partition}ORDER BY {order}{frame})"

    def generate_select(self, outer: Scope, depth: int) -> str:
        item_count = self.random.choice([1, 2, 2, 3, 4] if depth > 1 else [1, 1, 2])
        source, scope = self.generate_from(item_count, outer, depth)
        conditions = [self.generate_condition(scope, depth)
                      for _ in range(self.random.choice([0, 0, 1, 1, 2]))]
        if outer.numbers and self.is_chosen(0.6):
            conditions.append(self.generate_join_condition(scope, outer, 0))
        outputs = [self.generate_number(scope, depth) for _ in range(4)] + [self.choose_text(scope)]
        prefix, suffix = "", ""
        choice = self.random.randrange(12)
        if choice < 3:
            keys = [self.choose_number(scope) for _ in range(choice)]
            names = self.random.choices(["sum(", "count(", "min(", "count(DISTINCT "], k=4 - choice)
            outputs = keys + [f"{name}{self.choose_number(scope)})" for name in names]
            outputs.append(f"max({self.choose_text(scope)})")
            suffix = f" GROUP BY {', '.join(keys)}" * bool(keys)
            suffix += " HAVING count(*) > 1" * self.is_chosen(0.2)
        elif choice == 3:
            prefix = "DISTINCT "
        elif choice == 4:
            prefix, suffix = "DISTINCT ON (1) ", " ORDER BY 1, 2 DESC, 3, 4, 5"
        elif choice == 5:
            # Rows that are equal in all columns can be exchanged without changing one such call.
            outputs[2] = self.generate_window_call(scope, ", ".join(scope.numbers + scope.texts))
            outputs[3] = self.generate_window_call(scope, "")
        elif choice == 6 and self.is_chosen(0.3):
            outputs[1] = f"generate_series(4, {self.choose_number(scope)} % 7)"
        columns = ", ".join(f"{output} AS {name}" for output, name in zip(outputs, TABLE_COLUMNS))
        where = f" WHERE {' AND '.join(conditions)}" * bool(conditions)
        return f"SELECT {prefix}{columns} FROM {source}{where}{suffix}"

    def generate_recursive_query(self, name: str, outer: Scope) -> str:
        table = self.random.choice(TABLE_NAMES)
        start = self.generate_condition(Scope(["k", "j", "a"], ["s"]) + outer, 0)
        return (
            f"SELECT k::int8, j::int8, 0 AS a, n::numeric, s::text FROM {table} WHERE {start} "
            f"UNION {self.random.choice(['', 'ALL '])}SELECT t.k, t.j, w.a + 1, t.n, t.s "
            f"FROM {name} w JOIN {table} t ON t.k = w.j AND t.a > 2 WHERE w.a < 2"
        )

    def generate_query(self, outer: Scope, depth: int) -> str:
        choice = self.random.randrange(12) if depth > 0 else -1
        if choice == 0:
            operator = self.random.choice(["UNION", "UNION", "INTERSECT", "EXCEPT"])
            operands = [f"({self.generate_query(outer, depth - 1)})" for _ in range(2)]
            query = f" {operator}{self.random.choice([' ', ' ALL '])}".join(operands)
        elif choice == 1:
            name = self.create_name("w")
            visible = outer if self.is_chosen(0.2) else Scope()
            if self.is_chosen(0.3):
                clause = f"RECURSIVE {name} AS ({self.generate_recursive_query(name, visible)})"
            else:
                keyword = self.random.choice(["", "", "MATERIALIZED "])
                clause = f"{name} AS {keyword}({self.generate_query(visible, depth - 1)})"
            self.relation_names += [name] * 3
            query = f"WITH {clause} {self.generate_select(outer, depth)}"
            del self.relation_names[-3:]
        else:
            query = self.generate_select(outer, depth)
        if " ORDER BY 1, 2 DESC" not in query and self.is_chosen(0.15):
            query += f" ORDER BY 2, 1 DESC, 3, 4, 5 LIMIT {self.random.randrange(12)}"
        return query

    def generate_statement(self) -> str:
        """Returns a query, or a modification with RETURNING that the caller must roll back."""
        choice = self.random.randrange(20)
        if choice > 2:
            return self.generate_query(Scope(), 2)
        table = self.random.choice(TABLE_NAMES)
        target = Scope([f"m.{name}" for name in "kjan"], ["m.s"])
        source, condition = "", self.generate_condition(target, 2)
        if self.is_chosen(0.6):
            source, scope = self.generate_from(self.random.choice([1, 1, 2]), Scope(), 1)
            condition = self.generate_join_condition(target, scope, 1)
        if choice == 0:
            source = f"USING {source}" * bool(source)
            return f"DELETE FROM {table} m {source} WHERE {condition} RETURNING m.*"
        if choice == 1:
            return (f"UPDATE {table} m SET a = {self.generate_number(target, 1)} % 7 + m.a "
                    f"{f'FROM {source}' * bool(source)} WHERE {condition} RETURNING m.*")
        return f"SELECT * FROM {table} m{f', {source}' * bool(source)} WHERE {condition} " + (
            "FOR UPDATE OF m")
