"""Stored functions, aggregates and types give the results of PostgreSQL."""

import psycopg
import pytest

from harness.promises import known_bug


def test_grouping_sets_separate_call_from_body(check_sql_case):
    """FN-2: a call and the expression of its body are different keys of grouping sets."""
    check_sql_case()


def test_user_aggregate_accepts_untyped_argument(check_sql_case):
    """AGG-1: an untyped parameter or NULL gets the declared type of the argument."""
    check_sql_case()


def test_context_lists_all_routines(check_sql_case):
    """DO-1: PG_CONTEXT has the calling routines and their statements too."""
    check_sql_case()


def test_fetch_converts_nested_types(check_sql_case):
    """SQL-1: FETCH returns the current labels and attributes within arrays and records."""
    check_sql_case()


def test_inlined_function_skips_unread_argument(check_sql_case):
    """An argument of a simple SQL function is evaluated only where the body reads it."""
    check_sql_case()


def test_inlined_function_skips_read_argument(check_sql_case):
    """An argument is evaluated in a list, and if PostgreSQL does not inline the function."""
    check_sql_case()


def test_stable_operand_removes_write(check_sql_case):
    """A call runs beside an operand that PostgreSQL does not fold to a constant."""
    check_sql_case()


def test_folding_precedes_column_checks(check_sql_case):
    """The columns of an unneeded operand count for grouping and for an aggregate's level."""
    check_sql_case()


def test_primary_key_loses_index_options(check_sql_case):
    """A primary key keeps the storage options of its index or of its WITH clause."""
    check_sql_case()


def test_deciding_constant_removes_call(check_sql_case):
    """No call runs beside `AND false`, `OR true` or a NULL argument of a strict function."""
    check_sql_case()


def test_inlined_function_evaluates_unused_branch(check_sql_case):
    """An argument runs only in a branch that is taken, also if the body has IN."""
    check_sql_case()


def test_privileges_do_not_affect_inlining(check_sql_case):
    """After GRANT or REVOKE, an SQL function still skips an unread argument, and needs EXECUTE."""
    check_sql_case()


def test_limit_stops_set_of_sql_function(check_sql_case):
    """An SQL function in a select list computes only the rows that the LIMIT reads."""
    check_sql_case()


def test_in_compares_cast_rows_by_field(check_sql_case):
    """IN gives NULL for two row constructors with a NULL field, also if they have casts."""
    check_sql_case()


def test_set_completes_date_style_from_local_value(check_sql_case):
    """SET DateStyle takes an omitted part from the value of SET LOCAL or of a SET clause."""
    check_sql_case()


def test_modifications_alternate_on_one_sequence(check_sql_case):
    """A modification and the reader of its rows draw from a shared sequence in turns."""
    check_sql_case()


def test_modifications_name_one_sequence_differently(check_sql_case):
    """They also alternate if one has the sequence in a default, and the other names it."""
    check_sql_case()


@known_bug
def test_trigger_replaces_orphan_beside_exempt_row(check_sql_case):
    """The check of a deleted row passes, although its trigger updates a row with the same key."""
    check_sql_case()


def test_trigger_updates_orphan_beside_exempt_row(check_sql_case):
    """The check fails if the trigger updates the new row instead of deleting it."""
    check_sql_case()


def test_indirect_constant_keeps_call(check_sql_case):
    """A constant from an IMMUTABLE or STRICT function, or in NULLIF, removes a call too."""
    check_sql_case()


@known_bug
def test_ordered_calls_are_refused(check_sql_case):
    """W13: three forms with side effects give PostgreSQL's results instead of 0A000."""
    check_sql_case()


@known_bug
def test_call_precedes_row_lock(check_sql_case):
    """SQL-1: FOR UPDATE skips a row that a call of its select list has updated."""
    check_sql_case()


def test_folding_omits_call_beside_subquery_column(check_sql_case):
    """The constant result of a VOLATILE function in a view removes no call outside of it."""
    check_sql_case()


def test_null_from_row_removes_call(check_sql_case):
    """PostgreSQL does not fold a test or field of a row constructor, so the other operand runs."""
    check_sql_case()


def test_row_operands_make_calls_of_postgres(check_sql_case):
    """Tests and comparisons of rows decide no operator, and a constant in a field does."""
    check_sql_case()


def test_row_comparison_stops_at_null(check_sql_case):
    """An ordering comparison of rows makes no call in the fields after a pair with a NULL."""
    check_sql_case()


def test_immutable_null_keeps_call(check_sql_case):
    """The NULL of an IMMUTABLE function that is not inlined removes the other operand's call."""
    check_sql_case()


def test_immutable_null_passes_nullif(check_sql_case):
    """It also does so through NULLIF, a simple CASE and an inlined strict function."""
    check_sql_case()


def test_upsert_passes_subquery_to_function(check_sql_case):
    """A function in ON CONFLICT follows the subquery in its argument, beside a volatile call."""
    check_sql_case()


def test_outer_limit_stops_set_of_sql_function(check_sql_case):
    """The LIMIT of an enclosing query stops an SQL function's set."""
    check_sql_case()


@known_bug
def test_unneeded_calls_remain(check_sql_case):
    """A cursor stops an SQL function's set, and a body with a call skips an argument."""
    check_sql_case()


def test_function_row_has_result_type(check_sql_case):
    """The whole row of a function in FROM has the function's composite type or domain."""
    check_sql_case()


def test_function_row_in_stored_definition(check_sql_case):
    """SQL-1: in a view or an unquoted body, that row has the fields that it has in a query."""
    check_sql_case()


def test_procedure_returns_one_row_value(check_sql_case):
    """ROW() in an SQL procedure is the value of its only output parameter."""
    check_sql_case()


def test_transition_table_hides_modified_table(check_sql_case):
    """A modification of a transition table fails, even if a table has the same name."""
    check_sql_case()


def test_catalogs_show_index_options_and_interval_fields(check_sql_case):
    """An index keeps its storage options, and information_schema has an interval's fields."""
    check_sql_case()


def test_system_column_of_record_is_refused(database):
    """A system column gives 0A000, which WHEN OTHERS does not catch."""
    connection = database.open_connection()
    connection.execute("CREATE TABLE items AS SELECT 1 AS id")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("""DO $$ DECLARE item items; BEGIN
            SELECT * INTO item FROM items; PERFORM item.tableoid;
            EXCEPTION WHEN OTHERS THEN NULL; END $$""")


def test_rewritten_duplicate_is_checked_early(check_sql_case):
    """A unique check follows the events of the statement if a cascade has rewritten its row."""
    check_sql_case()


def test_rare_row_and_setting_results(check_sql_case):
    """The whole row of a function in an unquoted body has the function's result type."""
    check_sql_case()


def test_text_of_digits_names_relation(check_sql_case):
    """A cast from text to regclass takes digits for a name, also in an argument of EXECUTE."""
    check_sql_case()
