"""Generates random queries whose results, as multisets of rows, are determined by the data."""

import random
from dataclasses import dataclass, field

from schema_generator import COLUMN_TYPES, KEY_VALUE_COUNT, LEVELS, TABLE_NAMES, generate_values

OUTPUT_NAMES = "kjans"
JOIN_KINDS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
COMPARISONS = ["=", "=", "=", "<", "<=", ">", "<>"]
# Expressions over the columns that only tables have. {0} is the alias and {1} a constant.
TABLE_NUMBERS = ["{0}.r[1]", "cardinality({0}.r)", "({0}.o ->> 'x')::int", "{0}.b::int",
                 "({0}.o #>> '{{l,0}}')::int", "extract(day FROM {0}.d)"]
TABLE_TEXTS = ["{0}.e::text", "({0}.o ->> 's')", "upper({0}.s)", "({0}.s || {0}.a)"]
TABLE_CONDITIONS = [
    "{0}.b", "{0}.b IS NOT TRUE", "{0}.d < '2020-01-0{1}'", "{0}.d = date '2020-01-01' + {1}",
    "{1} = ANY ({0}.r)", "{0}.k <> ALL ({0}.r)", "{0}.r && ARRAY[{1}, 2]", "{0}.r @> '{{{1}}}'",
    "{0}.o @> '{{\"x\": {1}}}'", "{0}.o ? 's'", "{0}.a + 1 = {1}", "upper({0}.s) = 'B'",
    *(f"{{0}}.e {operator} '{level}'" for operator in ("=", ">") for level in LEVELS),
]
# {0} is all keys and {1} the first.
GROUPINGS = ["ROLLUP ({0})", "CUBE ({0})", "{1}, ROLLUP ({0})", "DISTINCT {1}, CUBE ({0})",
             "GROUPING SETS (({0}), {1}, (), ())"]
# Each replacement can make a valid statement invalid in one way.
MISTAKES = [(".a ", ".z "), (".s AS s", ".s + 1 AS s"),
            (" GROUP BY ", " GROUP BY 5, "), ("count(", "cuont("),
            (" = ", " = true + "), (" WHERE ", " WHERE sum(1) > 0 AND "), (" t1 ", " t9 ")]


@dataclass
class Scope:
    """The references that a clause can use, by kind of value."""

    numbers: list[str] = field(default_factory=list)
    texts: list[str] = field(default_factory=list)
    # The aliases of stored tables.
    tables: list[str] = field(default_factory=list)

    def __add__(self, other: "Scope") -> "Scope":
        return Scope(self.numbers + other.numbers, self.texts + other.texts,
                     self.tables + other.tables)


@dataclass
class Statement:
    text: str
    # The order of its rows is determined too.
    is_ordered: bool = False
    # It must run in a transaction, which is rolled back unless `commits` is set.
    modified_table: str = ""
    commits: bool = False


def create_scope(alias: str, is_table: bool) -> Scope:
    return Scope([f"{alias}.{name}" for name in "kjan"], [f"{alias}.s"], [alias] * is_table)


class QueryGenerator:
    """Every generated FROM item and query has the columns OUTPUT_NAMES.

    With the same `seed`, another `variant` changes only constants.
    """

    def __init__(self, seed: int, relation_names: list[str], variant: int = 0) -> None:
        self.random = random.Random(seed)
        self.constants = random.Random(4 * seed + variant + (1 << 40))
        self.name_count = 0
        self.relation_names = list(relation_names)

    def draw_constant(self) -> int:
        return self.constants.randrange(KEY_VALUE_COUNT)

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

    def generate_text(self, scope: Scope) -> str:
        if scope.tables and self.is_chosen(0.2):
            return self.random.choice(TABLE_TEXTS).format(self.random.choice(scope.tables))
        return self.choose_text(scope)

    def generate_number(self, scope: Scope, depth: int) -> str:
        column = self.choose_number(scope)
        choice = self.random.randrange(20)
        if choice == 5 and scope.tables:
            return self.random.choice(TABLE_NUMBERS).format(self.random.choice(scope.tables))
        if choice == 6:
            template = self.random.choice(["greatest({}, 2)", "nullif({}, 3)", "abs({} - 3)"])
            return template.format(column)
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
        choice = self.random.randrange(17)
        value = self.generate_number(scope, depth - 1)
        constant = self.draw_constant()
        if choice > 14 and scope.tables:
            template = self.random.choice(TABLE_CONDITIONS)
            return template.format(self.random.choice(scope.tables), 1 + constant)
        if choice == 14:
            return self.random.choice([f"{value} BETWEEN {constant} AND 5",
                                       f"{value} = ANY (ARRAY[{constant}, 2])",
                                       f"({value}, {self.choose_number(scope)}) > ({constant}, 3)"])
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
            operator = self.random.choice([*COMPARISONS, "LIKE"])
            return f"{self.generate_text(scope)} {operator} '{'abcdbbc'[constant]}'"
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
        if depth <= 0 or self.is_chosen(0.7):
            name = self.random.choice(self.relation_names)
            return f"{name} {alias}", create_scope(alias, name in TABLE_NAMES)
        scope = create_scope(alias, is_table=False)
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
        outputs = [self.generate_number(scope, depth) for _ in range(4)]
        outputs.append(self.generate_text(scope))
        prefix, suffix = "", ""
        choice = self.random.randrange(12)
        if choice < 3:
            keys = [self.choose_number(scope) for _ in range(choice)]
            names = self.random.choices(["sum(", "count(", "min(", "count(DISTINCT "], k=4 - choice)
            outputs = keys + [f"{name}{self.choose_number(scope)})" for name in names]
            text = self.choose_text(scope)
            outputs.append(self.random.choice([
                f"max({text})", f"max({text})", f"left(string_agg({text}, '' ORDER BY {text}), 9)",
                f"min({text}) FILTER (WHERE {self.generate_condition(scope, 0)})"]))
            template = self.random.choice(GROUPINGS if self.is_chosen(0.25) else ["{0}"])
            if template != "{0}":
                # PostgreSQL 15 omits a sort by a key that equals a constant or another key, even
                # if a grouping set has made it NULL.
                outputs[:choice] = keys = [f"({key} + {index})" for index, key in enumerate(keys)]
            suffix = f" GROUP BY {template.format(', '.join(keys), *keys)}" if keys else ""
            if keys and self.is_chosen(0.1):
                outputs[3] = f"GROUPING({', '.join(keys)})"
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
        columns = ", ".join(f"{output} AS {name}" for output, name in zip(outputs, OUTPUT_NAMES))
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
        elif " ORDER BY 1, 2 DESC" not in query and self.is_chosen(0.03):
            query += f" ORDER BY 1, 5 FETCH FIRST {self.random.randrange(6)} ROWS WITH TIES"
        return query

    def generate_view_query(self) -> str:
        return self.generate_query(Scope(), self.random.randrange(2))

    def generate_simple_query(self) -> Statement:
        """Returns a query of one table, which can use an index for its conditions or its order."""
        scope = create_scope("m", is_table=True)
        conditions = [self.generate_condition(scope, 0) for _ in range(self.random.randrange(1, 4))]
        text = f"FROM {self.random.choice(TABLE_NAMES)} m WHERE {' AND '.join(conditions)}"
        if self.is_chosen(0.5):
            return Statement(f"SELECT * {text}")
        names = self.random.sample("kjansde", self.random.randrange(1, 4))
        keys = [name + self.random.choice(["", "", " DESC", " NULLS FIRST"]) for name in names]
        limit = f" LIMIT 4 OFFSET {self.draw_constant() // 3}" * self.is_chosen(0.5)
        outputs = ", ".join(name if name != "e" else "e::text AS label" for name in names)
        return Statement(f"SELECT {outputs} {text} ORDER BY {', '.join(keys)}{limit}", True)

    def generate_insert(self, table: str) -> str:
        row = generate_values(self.constants, self.draw_constant(), self.draw_constant(), "kjs")
        action = self.random.choice(["", " ON CONFLICT DO NOTHING",
                                     " ON CONFLICT (k, j) DO UPDATE SET n = excluded.n"])
        return f"INSERT INTO {table} AS m ({', '.join(COLUMN_TYPES)}) VALUES {row}{action}"

    def generate_modification(self) -> Statement:
        table = self.random.choice(TABLE_NAMES)
        target = create_scope("m", is_table=True)
        source, condition = "", self.generate_condition(target, 2)
        if self.is_chosen(0.6):
            source, scope = self.generate_from(self.random.choice([1, 1, 2]), Scope(), 1)
            condition = self.generate_join_condition(target, scope, 1)
        kind = self.random.choice(["DELETE", "UPDATE", "INSERT", "SELECT"])
        if kind == "SELECT":
            return Statement(f"SELECT * FROM {table} m{f', {source}' * bool(source)} "
                             f"WHERE {condition} FOR UPDATE OF m")
        if kind == "INSERT":
            text = self.generate_insert(table)
        elif kind == "DELETE":
            text = f"DELETE FROM {table} m {f'USING {source}' * bool(source)} WHERE {condition}"
        else:
            text = (f"UPDATE {table} m SET a = ({self.generate_number(target, 1)} + m.a) % 7 "
                    f"{f'FROM {source}' * bool(source)} WHERE {condition}")
        # Committing more would change the size of the tables much.
        commits = self.is_chosen({"INSERT": 0.3, "UPDATE": 0.3, "DELETE": 0.02}[kind])
        output = self.generate_number(target, 2)
        return Statement(f"{text} RETURNING m.*, {output}", modified_table=table, commits=commits)

    def generate_statement(self) -> Statement:
        choice = self.random.randrange(20)
        if choice < 3:
            return self.generate_modification()
        if choice < 8:
            return self.generate_simple_query()
        text = self.generate_query(Scope(), self.random.choice([1, 2, 2]))
        if self.is_chosen(0.05):
            text = text.replace(*self.random.choice(MISTAKES), 1)
        return Statement(text)
