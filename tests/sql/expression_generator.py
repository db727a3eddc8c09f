"""Generates calls of functions and operators from their signatures in PostgreSQL's catalog."""

import json
import random
from typing import Any

import psycopg

FUNCTION_PATTERN = (
    "^(array_(append|cat|dims|fill|length|lower|ndims|positions?|prepend|remove|replace|to_json"
    "|to_string|upper)|cardinality|trim_array|string_to_(array|table)|unnest|generate_subscripts"
    "|to_jsonb?|jsonb?_(array_(elements.*|length)|each.*|object|object_keys|strip_nulls|typeof|set"
    "|set_lax|path_(exists|match|query|query_array|query_first)"
    "|insert|pretty|build_array)|age|date_bin|justify_.*|make_(time.*|interval)|overlaps"
    "|to_char|to_date|to_timestamp|to_number|format|quote_.*|(en|de)code|sha[0-9]+|[gs]et_b(it|yte)"
    "|regexp_.*|similar_to_escape|width_bucket|m(in|)_scale|trim_scale|host|hostmask|netmask"
    "|broadcast|network|family|(set_)?masklen|extract|date_part|cot|hashtext.*|a?(sin|cos|tan)h)$"
)
OPERATORS = "-> ->> #> #>> #- @> <@ && ? ?| ?& @? @@ || - + = < << >>=".split()
NEW_TYPES = "json jsonb time timetz inet cidr anyarray anycompatiblearray".split()
ELEMENT_TYPES = "int4 text numeric jsonb timetz bool timestamptz".split()
KEYS = ["a", "b", "bb", "0", "1", "-1", "", "é\""]
DATE_FIELDS = """YYYY YY MM DD DDD HH24 HH12 MI SS MS US FF2 SSSS AM p.m. Month MON Dy day D W WW Q
    CC RM J IYYY IW ID IDDD Y,YYY BC TZ OF TZH TZM FMMonth FMDD DDth FMHH "at" """.split()
DATE_TEMPLATES = {
    "YYYY-MM-DD HH24:MI:SS.US": "{y}-{m}-{d} {H}:{M}:07.25", "YYYYMMDD": "{y}{m:02}{d:02}",
    "DD Mon YY": "{d}  feb {M}", "FMMonth DDth, YYYY BC": "May {d}th, {y} AD",
    "HH:MI AM": "{H}:{M} pm", 'YYYY-MM-DD"T"HH24:MI TZH:TZM': "{y}/{m}/{d}T{H}:{M} -05:30",
    "YYYY DDD": "{y} {d}{m}", "IYYY-IW-ID": "{y}-{M}-3", "FXY/MM MS": "{d}/{m} {M}",
}
NUMBER_TEMPLATES = """999 9999.99 0000 90.09 9,999,999.00 9G990D9 S999.9 999.9S 999MI MI999.9 SG99
    999.99PR L999 999th .99 99. "x"9-99 PL99""".split()
PATH_ACCESSORS = """.a .b ."0" .* .* [*] [*] [0] [last] [-1,1] .** .**{1} .**{last} .type() .size()
    .abs() .floor() .double()""".split() + ["[0 to 1]"]
PATTERN_PARTS = r"a b é . a+ b* (a|b) (b)? [ab] [^a] ^ $ \d ([a-z]+) \s* a{1,2}".split()


class ExpressionGenerator:
    def __init__(self, connection: psycopg.Connection[Any], seed: int) -> None:
        self.random = random.Random(seed)
        self.signatures: dict[str, list[list[str]]] = {}
        for name, types in connection.execute("""
            SELECT name, ARRAY(SELECT typname::text FROM unnest(oids) WITH ORDINALITY u(oid, n)
                               JOIN pg_type USING (oid) ORDER BY n)
            FROM (SELECT proname, proargtypes::oid[] FROM pg_proc WHERE proname ~ %s
                  UNION SELECT oprname, ARRAY[oprleft, oprright] FROM pg_operator
                  WHERE oprname = ANY(%s) AND oprleft <> 0) s(name, oids) ORDER BY 1, 2""",
                                              [FUNCTION_PATTERN, OPERATORS]):
            is_relevant = name not in OPERATORS or set(types) & set(NEW_TYPES)
            if types and is_relevant and all(map(self.has_generator, types)):
                self.signatures.setdefault(name, []).append(types)

    def has_generator(self, type_name: str) -> bool:
        if type_name.startswith("any"):
            return "range" not in type_name and type_name != "anyenum"
        return hasattr(self, "make_" + type_name.lstrip("_"))

    def choose(self, *options: Any) -> Any:
        return self.random.choice(options)

    def join_samples(self, parts: Any, max_count: int, separator: str = "") -> str:
        return separator.join(self.random.choices(parts, k=self.random.randint(0, max_count)))

    def make_bool(self) -> str:
        return self.choose("t", "f")

    def make_int4(self) -> str:
        return str(self.choose(1, 1, 2, self.random.randint(-3, 6), self.random.randint(0, 40)))

    make_int8 = make_int4

    def make_numeric(self) -> str:
        scale = 10 ** self.random.randint(0, 4)
        return f"{self.random.uniform(-0.5, 1) * scale:.{self.random.randint(0, 3)}f}"

    make_float4 = make_float8 = make_numeric

    def make_text(self) -> str:
        return self.choose(self.choose(*KEYS), self.join_samples("aabbA1 ,é'\\\"{\n", 8))

    def make_bytea(self) -> str:
        return "\\x" + self.random.randbytes(self.choose(0, 1, 2, 5, 57, 60)).hex()

    def make_date(self) -> str:
        year = self.choose(2024, 2025, self.random.randint(1, 2400))
        return f"{year:04}-{self.random.randint(1, 12)}-{self.choose(1, 2, 9, 28, 29, 30)}"

    def make_time(self) -> str:
        hour, minute = self.random.randint(0, 23), self.random.randint(0, 59)
        return self.choose(f"{hour}:{minute}", f"{hour}:{minute}:07.125", "00:00", "24:00",
                           f"{hour % 13}:30 pm", f"{hour:02}{minute:02}07")

    def make_timetz(self) -> str:
        return self.make_time() + self.choose(" +02", " -08:30", " PST", " Z")

    def make_timestamp(self) -> str:
        return f"{self.make_date()} {self.make_time()}" + self.choose(*[""] * 15, " BC")

    make_timestamptz = make_timestamp

    def make_interval(self) -> str:
        units = self.random.sample(["mons", "days", "hours", "secs"], self.random.randint(1, 3))
        return " ".join(f"{self.random.randint(-20, 70)} {unit}" for unit in units)

    def make_inet(self) -> str:
        host = self.choose("10.0.0.0", "10.1.2.3", "192.168.1", "10", "::1", "2001:db8::",
                           "::ffff:1.2.3.4", "128.0.0.0", "1.2.3.256")
        return host + self.choose("", "", "/0", "/8", "/13", "/24", "/32", "/64")

    make_cidr = make_inet

    def make_document(self, depth: int) -> Any:
        size = self.random.randint(0, 3)
        kind = self.random.randrange(5) if depth > 0 else 0
        if kind == 0:
            return self.choose(None, True, False, 1, 1.0, -2.5, 10 ** 20, "a", "b", "é\"\n")
        items = [self.make_document(depth - 1) for _ in range(size)]
        return items if kind < 3 else dict(zip(self.random.sample(KEYS, size), items))

    def make_json(self) -> str:
        return json.dumps(self.make_document(self.choose(1, 2, 3)), indent=self.choose(None, 1),
                          ensure_ascii=self.choose(False, True))

    make_jsonb = make_json

    def make_path_value(self, depth: int, root: str) -> str:
        def make_accessor() -> str:
            if depth > 0 and self.random.random() < 0.25:
                return f" ? ({self.make_path_predicate(depth - 1, '@')})"
            return self.choose(*PATH_ACCESSORS)

        draw = self.random.random()
        if draw < 0.2:
            return self.choose("1", "-2.50", '"a"', "null", "true", "0")
        if draw < 0.3 and depth > 0:
            left, right = (self.make_path_value(depth - 1, root) for _ in range(2))
            return f"{left} {self.choose(*'+-*/%')} {right}"
        return root + "".join(make_accessor() for _ in range(self.random.randint(0, 3)))

    def make_path_predicate(self, depth: int, root: str) -> str:
        left, right = (self.make_path_value(depth, root) for _ in range(2))
        predicate = self.choose(
            *[f"{left} {self.choose('==', '!=', '<', '>=')} {right}"] * 3, f"exists({left})",
            f'{left} starts with "a"', f'{left} like_regex "^A|é.$" flag "{self.choose(*"ism")}"')
        if depth > 0 and self.random.random() < 0.3:
            predicate += self.choose(" && ", " || ") + self.make_path_predicate(depth - 1, root)
        return self.choose("%s", "%s", "%s", "!(%s)", "(%s) is unknown") % predicate

    def make_jsonpath(self) -> str:
        make_path = self.choose(*[self.make_path_value] * 2, self.make_path_predicate)
        return self.choose("", "", "strict ") + make_path(2, "$")

    def make_array(self, element_type: str) -> str:
        lengths = [self.random.randint(1, 3) for _ in range(self.choose(0, 1, 1, 1, 1, 2))]

        def make_level(level: int) -> str:
            if level < len(lengths):
                return "{%s}" % ",".join(make_level(level + 1) for _ in range(lengths[level]))
            text = getattr(self, "make_" + element_type)().replace("\\", "\\\\")
            return "NULL" if self.random.random() < 0.08 else '"%s"' % text.replace('"', '\\"')

        bounds = "".join(f"[0:{length - 1}]" for length in lengths) + "="
        return self.choose("", "", "", bounds) + make_level(0) if lengths else "{}"

    def make_literal(self, type_name: str, text: str | None = None) -> str:
        if self.random.random() < 0.02:
            return f"NULL::{type_name}"
        if text is None:
            is_array = type_name.startswith("_")
            text = (self.make_array(type_name[1:]) if is_array
                    else getattr(self, "make_" + type_name)())
        return "'%s'::%s" % (text.replace("'", "''"), type_name)

    def make_special_texts(self, name: str, types: list[str]) -> dict[int, str]:
        """Returns the arguments, by index, that need more than a value of their type."""
        if name == "to_char" and types[0] in ("timestamp", "timestamptz", "interval"):
            return {1: self.join_samples(DATE_FIELDS, 4, self.choose(" ", "-"))}
        if name in ("to_char", "to_number"):
            return {0: self.choose("12", "-1,234.5", " 7.25-", "<12>", "+0.5") if name != "to_char"
                    else self.make_int4() if "int" in types[0] else self.make_numeric(),
                    1: self.choose("", "FM") + self.choose(*NUMBER_TEMPLATES)}
        if name in ("to_date", "to_timestamp") and len(types) == 2:
            template, text = self.choose(*DATE_TEMPLATES.items())
            draw = self.random.randint
            return {0: text.format(y=draw(1900, 2100), m=draw(1, 13), d=draw(1, 31), H=draw(0, 24),
                                   M=draw(1, 60)), 1: template}
        if name.startswith("regexp"):
            texts = {index: self.choose("", "g", "i", "n", "gi")
                     for index, type_name in enumerate(types) if index > 1 and type_name == "text"}
            if name == "regexp_replace":
                texts[2] = self.join_samples(["x", r"\1", r"\&", "\\"], 3)
            return {1: self.join_samples(PATTERN_PARTS, 3), **texts}
        if name.startswith("jsonb_path"):
            return {2: "{}"}
        if name in ("extract", "date_part"):
            return {0: self.choose("hour", "second", "epoch", "timezone", "day", "milliseconds")}
        last_options = {
            "encode": ["hex", "base64", "escape"], "decode": ["hex", "base64", "escape"],
            "jsonb_set_lax": ["delete_key", "return_target", "use_json_null", "raise_exception"],
            "make_timestamptz": ["PST", "+2", "Asia/Kolkata"] if len(types) == 7 else [],
        }.get(name)
        if name == "format":
            return {0: self.join_samples("%s %I %L %% %1$s %-4s %3L %2$s % a".split(), 2)}
        return {len(types) - 1: self.choose(*last_options)} if last_options else {}

    def make_call(self) -> str:
        name = self.choose(*self.signatures)
        element_type = self.choose(*ELEMENT_TYPES)
        # PostgreSQL 15 misreads the thresholds of width_bucket if they are timetz.
        element_type = "int4" if name == "width_bucket" else element_type
        types = [type_name if not type_name.startswith("any")
                 else "_" + element_type if type_name in ("anyarray", "anycompatiblearray")
                 else element_type for type_name in self.choose(*self.signatures[name])]
        texts = self.make_special_texts(name, types)
        arguments = [self.make_literal(type_name, texts.get(index))
                     for index, type_name in enumerate(types)]
        if name in OPERATORS:
            return f" {name} ".join(arguments)
        return f'"{name}"({", ".join(arguments)})'

    def make_subscripts(self, type_name: str) -> str:
        def make_subscript() -> str:
            lower, upper = self.random.randint(-1, 3), self.random.randint(0, 4)
            if type_name == "jsonb":
                return self.choose(f"[{lower}]", "['%s']" % self.choose(*KEYS))
            return self.choose(*[f"[{lower}]"] * 3, f"[{lower}:{upper}]", f"[:{upper}]")

        return "".join(make_subscript() for _ in range(self.choose(1, 1, 2)))

    def make_expression(self) -> str:
        draw = self.random.random()
        type_name = self.choose("_int4", "_text", "jsonb", "json", "time", "timetz", "inet", "cidr",
                                "jsonpath")
        if draw < 0.05:
            text = self.make_literal(type_name).rpartition("::")[0][1:-1].replace("''", "'")
            index = self.random.randint(0, len(text))
            if type_name[0] in "_j" and type_name != "jsonpath":
                text = text[:index] + self.choose("", *' ,"\\{}[1') + text[index + 1:]
            return self.make_literal(type_name, text)
        if draw < 0.1:
            source, target = self.choose(type_name, "timestamptz", "interval"), type_name
            return f"{self.make_literal(source)}::{self.choose(target, 'text', 'time(1)', 'inet')}"
        if draw < 0.15:
            type_name = self.choose("_int4", "jsonb")
            return f"({self.make_literal(type_name)}){self.make_subscripts(type_name)}"
        return self.make_call()
