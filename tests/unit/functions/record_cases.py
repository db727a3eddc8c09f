"""Generates calls and prints the results that PostgreSQL 15 gives for them.

The server is chosen by the PG* variables. Its database needs LC_COLLATE=C and LC_CTYPE=C.UTF-8.
Each output line has tab-separated fields: kind, name, time zone, expected outcome, arguments.
A value is `type:text`, NULL is `type`, and the outcome of an error is its SQLSTATE.
"""

import argparse
import random
import struct

import psycopg

FUNCTIONS = """abs ascii atan2 acos bit_length btrim cbrt ceil char_length chr concat concat_ws cos
    date date_part date_trunc degrees div exp extract floor gcd initcap isfinite lcm left length
    like_escape ln log log10 lower lpad ltrim make_date md5 mod octet_length overlay position power
    radians repeat replace reverse right round rpad rtrim scale sha256 sign split_part sqrt
    starts_with strpos substr timezone to_hex to_timestamp translate trunc upper""".split()
OPERATORS = "+ - * / % ^ & | # << >> @ || = <> < <= > >= ~~ !~~ ~~* ~ ~* !~".split()
AGGREGATES = """count sum avg min max bool_and bool_or bit_and bit_or bit_xor string_agg variance
    var_pop stddev stddev_pop""".split()
TYPES = """bool int2 int4 int8 numeric float4 float8 text varchar bpchar bytea uuid date timestamp
    timestamptz interval name oid""".split()
MODIFIED_TYPES = """numeric,10,2 numeric,3 numeric,5,5 numeric,4,-2 numeric,2,4 numeric,40,20
    varchar,3 bpchar,4 timestamp,0 timestamptz,3""".split()
TIME_ZONES = ["UTC", "America/Chicago", "Asia/Kolkata", "Australia/Lord_Howe", "Europe/Berlin"]
UNITS = """microseconds milliseconds second minute hour day week month quarter year decade century
    millennium""".split()
FIELDS = UNITS + "epoch dow isodow doy isoyear julian timezone timezone_hour HOURS other".split()
PATTERN_PARTS = r"a b é A % _ \% . .* a+ b? [ab] [^a] ^ $ (a|b) \d \w \s [[:alpha:]] a{2}".split()
# Inputs that are always recorded, separated by "|".
INPUT_SPELLINGS = {
    "bool": "|o|on|tr|truex|2",
    "int2 int8": "| +007 |+-1|- 1|1.0|32768|-32768|9223372036854775808|-9223372036854775808|0x10",
    "numeric float4 float8": "|.|1.|+.5|1e|1e+2|1 e2|-0.0|nan|-inf|+Infinity|1e-400|1e999999|1,5",
    "uuid": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|A0EE-BC99-9C0B-4EF8-BB6D-6BB9-BD38-0A11|a0ee|{}",
    "bytea": r"\x|\x0|\x0g|\xDE AD|\400|\1|abc|\X00",
    "date": """|1999-01-08|01/02/03|1999.008|990108|J2451187|Jan-08-99|08-Jan-1999|1999-Jan-08|
99-01-08|0099-01-08 BC|0000-01-01|2023-02-29|13/01/2020|31.12.2020|5874897-12-31|5874898-01-01|
2020-01|2020|12:00|2020-01-01 +02|2020-01-01+02:00|2020-01-01Z|1999 Jan 8|2020-01-01 25:00""",
    "timestamptz": """2024-01-15T10:30:00.123456789Z|20240115T103000Z|2024-01-15 103000|
Mon, 15 Jan 2024 10:30:00 +0000|Mon Jan 15 10:30:00 2024 PST|Mon Jan 15 10:30:00 UTC 2024|
2024-01-15 24:00:00|2024-01-15 23:59:60|2024-01-15 24:00:01|
2024-01-15 10:30 America/New_York|2024-01-15 10:30 Mars/Olympus|2024-01-15 10:30 xyz|
2024-01-15 10:30+16|2024-01-15 10:30-05:30:15|2024-01-15 10|2024-01-15T10|January 8, 1999 at 4:05pm|
2024-01-15 13:00 pm|2024-01-15 12:00 am|2024-01-15 10:30:00,123|2025-03-09 02:30 America/Chicago|
2025-11-02 01:30 America/Chicago|1800-01-01 00:00 Europe/Berlin|294277-01-02|+infinity|
2024-01-15 10:30:00 +0000 UTC|2024-01-15 10:30:00 Etc/GMT+5|2024-01-15t10:30:00z""",
    "interval": """|0|1|1.5|@ 1 hour ago|1 day 1 day|1 2|1 2 hours|1:2|1:2.5|1:60|100:00:00|-1-2|
1-12|-1 +02:03|1 year -2 mons +3 days -04:05:06|1.5 weeks|0.1 years|1.5 mons|P1W|PT0S|PT1.5H|P|
P1|P0001-02-03T04:05:06|2147483648 days|178956971 years|1 quarter|1h30m|3 fortnights|day|
1 day, 2 hrs""",
}


def choose(*options):
    return random.choice(options)


def make_digits(max_count):
    return "".join(random.choices("0123456789" + "09" * 3, k=random.randint(1, max_count)))


def make_integer(bit_count):
    limit = 2 ** (bit_count - 1)
    return str(choose(random.randint(-3, 9), random.randint(-3, 9), random.randint(-300, 300),
                      random.randrange(-limit, limit), choose(-limit, limit - 1, -1, 0)))


def make_numeric():
    size = choose(2, 4, 10, 20, 45)
    return choose("", "", "-") + choose(
        make_digits(size), f"{make_digits(size)}.{make_digits(size)}", f"0.{make_digits(size)}",
        f"{make_digits(2)}.{make_digits(2)}", f"{make_digits(3)}e{random.randint(-25, 25)}",
        choose("0", "0.00", "1", "1.0", "2.5", ".5", "Infinity", "9223372036854775808"))


def make_float(code):
    number = struct.unpack(code, random.randbytes(struct.calcsize(code)))[0]
    return choose(repr(number), make_numeric(), make_integer(16), make_integer(64),
                  choose("NaN", "inf", "-0", "0.1", "1e23", "1e-4", "1e15", "1e6"))


def make_text():
    return "".join(random.choices("aabbAB  é€ß😀1%_", k=random.randint(0, 7)))


def make_date():
    year = choose(random.randint(1900, 2100), 2025, random.randint(1, 9999))
    month, day = random.randint(1, 12), random.randint(1, 31)
    name = choose("Jan", "February", "mar", "Sept", "OCT", "december")
    return choose(f"{year:04}-{month:02}-{day:02}", f"{year:04}-{month}-{day}",
                  f"{month}/{day}/{year}", f"{year:04}{month:02}{day:02}", f"{name} {day}, {year}",
                  f"{day} {name} {year}", f"{day}-{name}-{year}", f"{year:04}/{month}/{day}",
                  choose("2025-03-09", "2025-11-02", "2025-03-30", "2025-10-26", "2024-02-29"))


def make_timestamp():
    hour = choose(1, 2, random.randint(0, 24))
    minute, second = random.sample(range(60), 2)
    time = choose(f" {hour:02}:{minute:02}", f"T{hour:02}:{minute:02}:{second:02}",
                  f" {hour}:{minute:02}:{second:02}.{make_digits(8)}",
                  f" {hour % 13}:{minute:02} {choose('AM', 'pm')} ")
    zone = choose("", "", "", "Z", "+00", "-08:00", " +0530", " PST", " europe/berlin", " GMT+3")
    if random.random() < 0.05:
        return choose("infinity", "-infinity", "epoch", "294276-12-31 23:59", "4714-11-24 BC")
    return make_date() + (time + zone) * (random.random() < 0.9) + " BC" * (random.random() < 0.05)


def make_interval():
    units = random.sample([unit for unit in UNITS if unit != "quarter"], random.randint(1, 3))
    amounts = [choose("", "", "-") + make_digits(2) + choose("", "", ".5", ".25") for _ in units]
    time = f"{choose('', '-')}{make_digits(2)}:{random.randint(0, 59):02}:07{choose('', '.125')}"
    return choose(" ".join(map(" ".join, zip(amounts, units))) + choose("", "", " ago"), time,
                  f"{make_integer(8)} days {time}", f"{make_digits(1)}-{make_digits(1)} 3 {time}",
                  f"P{amounts[0]}Y2M{make_digits(2)}DT{amounts[0]}H5M6.5S", "1d 2h", amounts[0])


GENERATORS = {
    "bool": lambda: choose("t", "false", "YES", " off ", "1", "0"),
    "int2": lambda: make_integer(16),
    "int4": lambda: make_integer(32),
    "int8": lambda: make_integer(64),
    "oid": lambda: make_integer(32),
    "numeric": lambda: "NaN" if random.random() < 0.02 else make_numeric(),
    "float4": lambda: make_float("f"),
    "float8": lambda: make_float("d"),
    "bytea": lambda: choose("\\x" + random.randbytes(random.randint(0, 4)).hex(), "a\\\\b\\001"),
    "uuid": lambda: choose("{%s}", "%s") % random.randbytes(16).hex(),
    "date": lambda: "infinity" if random.random() < 0.03 else make_date(),
    "timestamp": make_timestamp,
    "timestamptz": make_timestamp,
    "interval": make_interval,
}


def make_argument(type_name):
    if random.random() < 0.01:
        return type_name, None
    return type_name, GENERATORS.get(type_name, make_text)()


def mutate_text(text):
    index = random.randint(0, len(text))
    return text[:index] + choose("", *" +-.:/0e1x") + text[index + random.randint(0, 1):]


def make_call_arguments(name, types):
    arguments = [make_argument(type_name) for type_name in types]
    if name in ("extract", "date_part", "date_trunc"):
        arguments[0] = "text", random.choice(FIELDS)
    if name in ("timezone", "date_trunc") and types[0 if name == "timezone" else -1] == "text":
        zone = choose(*TIME_ZONES, "pst", "utc+3", "nowhere")
        arguments[0 if name == "timezone" else -1] = "text", zone
    if name in ("repeat", "lpad", "rpad"):
        arguments[1] = "int4", make_integer(5)
    if name == "chr":
        arguments[0] = "int4", str(choose(-1, 0, 65, 233, 8364, 0xD800, 0x110000))
    if "~" in name and types[-1] == "text":
        arguments[-1] = "text", "".join(random.choices(PATTERN_PARTS, k=random.randint(0, 3)))
    return arguments


def format_literal(argument):
    type_name, text = argument
    literal = "NULL" if text is None else "'" + text.replace("'", "''") + "'"
    return literal if type_name == "unknown" else f"({literal}::{type_name})"


def build_query(kind, name, arguments):
    literals = [format_literal(argument) for argument in arguments]
    if kind == "operator":
        return f"SELECT {' '.join(literals[:-1])} {name} {literals[-1]}"
    if kind == "cast":
        type_name, _, modifiers = name.partition(",")
        return f"SELECT {literals[0]}::{type_name}" + (f"({modifiers})" if modifiers else "")
    if kind == "aggregate":
        rows = ", ".join(f"({literal})" for literal in literals)
        return f"SELECT {name}({'x, x' if name == 'string_agg' else 'x'}) FROM (VALUES {rows}) t(x)"
    schema = "" if kind == "common" else "pg_catalog."
    return f"SELECT {schema}{name}({', '.join(literals)})"


def record_case(connection, kind, name, arguments):
    time_zone = random.choice(TIME_ZONES)
    connection.execute(f"SET TIME ZONE '{time_zone}'")
    try:
        result = connection.execute(build_query(kind, name, arguments)).pgresult
        outcome = connection.adapters.types[result.ftype(0)].name
        if result.get_value(0, 0) is not None:
            outcome += ":" + result.get_value(0, 0).decode()
    except psycopg.Error as error:
        outcome = error.sqlstate
    fields = [name if text is None else f"{name}:{text}" for name, text in arguments]
    if len(outcome) < 300:
        print(kind, name, time_zone, outcome, *fields, sep="\t")


def load_signatures(connection):
    rows = connection.execute("""
        SELECT CASE prokind WHEN 'a' THEN 'aggregate' ELSE 'function' END, proname,
               proargtypes::oid[] FROM pg_proc WHERE proname = ANY(%s)
        UNION ALL SELECT 'operator', oprname, array_remove(ARRAY[oprleft, oprright], 0)
        FROM pg_operator WHERE oprname = ANY(%s) ORDER BY 1, 2, 3""",
                              [FUNCTIONS + AGGREGATES, OPERATORS]).fetchall()
    type_names = dict(connection.execute("SELECT oid, typname FROM pg_type").fetchall())
    signatures = []
    for kind, name, oids in rows:
        types = [random.choice(TYPES) if "any" in type_names[oid] and "concat" in name
                 else type_names[oid] for oid in oids]
        if types and all(type_name in TYPES for type_name in types):
            signatures.append((kind, name, types))
    return signatures


def list_input_cases():
    for type_names, texts in INPUT_SPELLINGS.items():
        for type_name in type_names.split():
            for text in texts.replace("\n", "").split("|"):
                yield "cast", type_name, [("unknown", text)]


def generate_case(signatures_by_name, is_mutating):
    """Selects a name first, so that names with many overloads do not dominate."""
    kind, name, types = random.choice(random.choice(signatures_by_name))
    draw = random.random()
    if draw < 0.1:
        type_name = random.choice(TYPES)
        text = GENERATORS.get(type_name, make_text)()
        return "cast", type_name, [("unknown", mutate_text(text) if is_mutating else text)]
    if draw < 0.2:
        return "cast", choose(*TYPES, *MODIFIED_TYPES), [make_argument(random.choice(TYPES))]
    if draw < 0.24:
        type_name = choose("numeric", "numeric", "int2", "float4", "date", "timestamp", "interval")
        send_name = type_name + ("send" if type_name[-1].isdigit() else "_send")
        return "binary", send_name, [(type_name, GENERATORS[type_name]())]
    if draw < 0.26:
        return "common", "coalesce", [(choose(*TYPES, "unknown"), None) for _ in range(2)]
    if draw < 0.4 and kind != "aggregate":
        return kind, name, [(choose(type_name, "unknown", random.choice(TYPES)), None)
                            for type_name in types]
    if kind == "aggregate":
        return kind, name, [make_argument(types[0]) for _ in range(random.randint(1, 4))]
    return kind, name, make_call_arguments(name, types)


def is_documented_difference(kind, name, arguments):
    """See "Differences from PostgreSQL" in docs/reference/types-and-functions.md."""
    types = [type_name for type_name, _ in arguments]
    if name in ("btrim", "ltrim", "rtrim", "overlay", "like_escape"):
        return "bytea" in types
    if name in ("gcd", "lcm"):
        return "numeric" in types
    if name in ("length", "to_timestamp"):
        return len(types) == 2
    if name in ("trunc", "-"):
        return types[0] == "unknown"
    return kind == "operator" and "~" in name and "name" in types


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=1000, help="number of cases")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--mutate", action="store_true", help="corrupt one character of literals")
    options = parser.parse_args()
    random.seed(options.seed)
    with psycopg.connect(autocommit=True, prepare_threshold=None) as connection:
        groups: dict[str, list] = {}
        for signature in load_signatures(connection):
            groups.setdefault(signature[1], []).append(signature)
        signatures_by_name = list(groups.values()) + [groups[symbol] for symbol in "+-*/" * 5]
        for case in list_input_cases():
            record_case(connection, *case)
        for _ in range(options.count):
            case = generate_case(signatures_by_name, options.mutate)
            if not is_documented_difference(*case):
                record_case(connection, *case)


if __name__ == "__main__":
    main()
