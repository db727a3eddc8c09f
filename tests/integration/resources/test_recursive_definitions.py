"""LIM-1: definitions that expand each other give 54001 instead of overflowing a node's stack."""

import pytest

from harness.statements import fetch_value, get_sqlstate

DEPTH = 900


def nest_calls(operand):
    return "abs(" * DEPTH + operand + ")" * DEPTH


def define_function(name, default):
    return (f"CREATE OR REPLACE FUNCTION {name}(value int DEFAULT {default}) RETURNS int"
            " LANGUAGE sql AS 'SELECT value'")


def define_domain(level):
    condition = nest_calls(f"VALUE::level_{level - 1}") + " > 0" if level else "true"
    return f"CREATE DOMAIN level_{level} AS int CHECK ({condition})"


CASES = {
    "recursive_default": [
        define_function("f", 1), define_function("f", "f() + f()"), "SELECT f()"],
    "mutual_defaults": [
        define_function("f", 1), define_function("g", "f()"), define_function("f", "g()"),
        "SELECT g()"],
    "nested_defaults": [
        define_function("f0", 1),
        *(define_function(f"f{level + 1}", nest_calls(f"f{level}()")) for level in range(20))],
    "nested_domain_checks": [define_domain(level) for level in range(20)],
    "assignment_target": [
        f"DO 'DECLARE item record; BEGIN SELECT 1 AS f INTO item; item{'.f' * 150_000} := 1; END'"],
}


@pytest.mark.parametrize("statements", CASES.values(), ids=CASES.keys())
def test_deep_expansion_is_refused(database, statements):
    connection = database.open_connection()
    sqlstates = (get_sqlstate(connection, statement) for statement in statements)
    assert next(sqlstate for sqlstate in sqlstates if sqlstate != "00000") == "54001"
    assert fetch_value(connection, "SELECT 1") == 1
