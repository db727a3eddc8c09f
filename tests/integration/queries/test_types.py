"""Casts, result types and output formats."""

from harness.promises import check_equal


def test_inet_concatenation_omits_prefix_length(check_sql_case):
    """SQL-4: ||, quote_literal and quote_nullable include the prefix length of an inet."""
    check_sql_case()


def test_nullif_promotes_date_argument(check_sql_case):
    """SQL-4: NULLIF of two date and time types has the type of its first argument."""
    check_sql_case()


def test_posix_time_zone_loses_abbreviation(check_sql_case):
    """SQL-4: the name of a POSIX time zone is its abbreviation."""
    check_sql_case()


def test_text_cast_to_interval_uses_field_unit(check_sql_case):
    """SQL-4: a text value that is cast to an interval with fields is parsed as seconds."""
    check_sql_case()


def test_null_array_evaluates_subscripts(check_sql_case):
    """SQL-5: the subscripts of a NULL array or document are not evaluated."""
    check_sql_case()


def test_date_array_comparison_overflows(check_sql_case):
    """SQL-4: ANY and ALL compare a timestamp with dates beyond the range of timestamps."""
    check_sql_case()


def test_json_record_refuses_deeper_array(check_sql_case):
    """SQL-5: the first element of a JSON array determines the dimensions of the SQL array."""
    check_sql_case()


def test_interval_array_literal_takes_unit(check_sql_case):
    """SQL-4: the fields of an interval array type do not select the unit of its literal."""
    check_sql_case()


def test_interval_default_loses_unit(check_sql_case):
    """DDL-6: the default that a dump reads has the unit that the column's type has selected."""
    check_sql_case()


def test_variadic_array_keeps_element_types(check_sql_case):
    """SQL-4: the elements of VARIADIC ARRAY[...] are converted to their common type."""
    check_sql_case()


def test_old_interval_array_changes_value(database):
    """BAK-2: a view in the form that a backup of release 0.2 has keeps its value."""
    output = database.run_script(
        """CREATE VIEW v AS SELECT CAST('{1}' AS "interval"(1024)[]); TABLE v""")
    check_equal(output, "{01:00:00}")


def test_upsert_names_old_interval_array_index_with_units(database):
    """DDL-6: ON CONFLICT finds an index of release 0.2 by the value that its predicate has.

    That release read '{1}'::interval hour[] as an hour. Today it is zero, which implies nothing.
    """
    database.run_script("""
        CREATE TABLE jobs (id int, delay interval);
        CREATE UNIQUE INDEX ON jobs (id) WHERE delay = ANY(CAST('{1}' AS "interval"(1024)[]))""")
    upsert = """
        INSERT INTO jobs VALUES (3, '1h') ON CONFLICT (id) WHERE delay = ANY(%s::interval hour[])
        DO NOTHING RETURNING id"""
    assert "no unique or exclusion" in database.run_script(upsert % "'{1}'", check=False)
    check_equal(database.run_script(upsert % "'{1 hour}'", check=False), "3")
