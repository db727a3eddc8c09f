"""The domains and collations of the values in routines."""

from harness.promises import check_equal, known_bug
from harness.statements import run_statement


def test_routine_values_keep_domain(check_sql_case):
    """TYPE-1: fields of a record variable and polymorphic values have their domain."""
    check_sql_case()


def test_unset_fields_are_not_checked(check_sql_case):
    """DO-1: a row variable without a row violates no NOT NULL domain."""
    check_sql_case()


def test_routine_values_keep_collation(check_sql_case):
    """SQL-4, FN-2: a body has the collation of its call, and so does its result."""
    check_sql_case()


def test_handler_misses_result_conversion(check_sql_case):
    """DO-1: the result is converted after the outermost block has ended."""
    check_sql_case()


def test_trigger_fields_are_not_checked(check_sql_case):
    """TRG-1: reading OLD or NEW does not test the domains of its fields."""
    check_sql_case()


def test_missing_columns_are_checked(check_sql_case):
    """TYPE-1: INTO assigns NULL to the fields that its query lacks, which a domain can forbid."""
    check_sql_case()


def test_dynamic_parameters_are_not_checked(check_sql_case):
    """DO-1: EXECUTE does not test the domains of the values of USING."""
    check_sql_case()


def test_unquoted_body_keeps_own_collation(check_sql_case):
    """SQL-4: a body that was bound at its creation ignores the collation of a call."""
    check_sql_case()


def test_copied_type_keeps_own_collation(check_sql_case):
    """SQL-4: so do a variable of a column's %TYPE and a value of USING."""
    check_sql_case()


def test_copied_record_loses_domain(check_sql_case):
    """TYPE-1: the fields of an anonymous record keep their domains wherever it is copied."""
    check_sql_case()


def test_cursor_keeps_setting_of_first_fetch_in_condition(check_sql_case):
    """ISO-5: a call without columns in WHERE has the settings of the FETCH that reads the row."""
    check_sql_case()


def test_row_variable_follows_type_name(check_sql_case):
    """DO-1: after DDL on the type of a row variable, its declaration is resolved again."""
    check_sql_case()


def test_domain_check_call_takes_domain_collation(check_sql_case):
    """TYPE-1: VALUE has the collation of the base type, and a call inherits that one."""
    check_sql_case()


def test_dynamic_query_reads_column_as_parameter(check_sql_case):
    """DO-1: a column with a name such as "$1" is no parameter of USING."""
    check_sql_case()


def test_locking_cursor_uses_setting_of_each_fetch(database):
    reader, writer = database.open_connection(), database.open_connection()
    reader.execute("""CREATE TABLE items (id int PRIMARY KEY, tenant int);
        INSERT INTO items SELECT id, id % 2 FROM generate_series(1, 8) id""")
    reader.execute("""BEGIN; SET app.tenant = 1;
        DECLARE ids CURSOR FOR SELECT id FROM items
            WHERE tenant = current_setting('app.tenant')::int LIMIT 7 FOR UPDATE""")
    writer.execute("UPDATE items SET tenant = 3 WHERE id = 4")
    check_equal(run_statement(reader, "FETCH ids"), [(1,)])
    reader.execute("SET app.tenant = 0")
    check_equal(run_statement(reader, "FETCH 2 ids"), [(2,), (6,)])
    query = "SELECT id FROM items WHERE id <> 4 ORDER BY id FOR UPDATE SKIP LOCKED"
    check_equal(run_statement(writer, query), [(3,), (5,), (7,), (8,)])


def test_cursor_evaluates_rows_of_other_tenant(check_sql_case):
    """ISO-5: a later condition raises no error for a row that a call in WHERE removes."""
    check_sql_case()


def test_cursor_transfers_rows_that_later_condition_removes(database):
    """With a call in WHERE, workers still remove the rows that fail a later condition."""
    session = database.open_session()
    session.run_query(
        "CREATE TABLE items (id int PRIMARY KEY, value text);"
        "INSERT INTO items VALUES (1, 'invalid'), (2, '0'), (3, '0'), (4, '7');"
        "CREATE FUNCTION report_call() RETURNS int STABLE LANGUAGE plpgsql"
        " AS $$BEGIN RAISE NOTICE 'called'; RETURN 1; END$$"
    )
    notices = []
    session.connection.add_notice_handler(notices.append)
    query = "SELECT id FROM items WHERE id + 0 > report_call() AND value::int = 7"
    session.run_query(f"BEGIN; DECLARE matches CURSOR FOR {query}")
    check_equal(session.run_query("FETCH ALL matches"), [(4,)])
    # The coordinator receives the matching row, and the one whose cast fails.
    check_equal(len(notices), 2)


def test_field_assignment_converts_row_to_replacing_type(check_sql_case):
    """DO-1: a row keeps its type until it is assigned as a whole."""
    check_sql_case()


def test_record_field_keeps_old_domain_over_composite(check_sql_case):
    """TYPE-1: the field of a record follows ALTER DOMAIN, whatever the base type is."""
    check_sql_case()


def test_populate_record_checks_unchanged_fields(check_sql_case):
    """TYPE-1: only the fields that the document sets are tested against their domains."""
    check_sql_case()


def test_populate_record_skips_check_of_equal_value(check_sql_case):
    """TYPE-1: a field that the document sets is tested, also if the base has the same value."""
    check_sql_case()


def test_populate_recordset_skips_check_of_equal_value(check_sql_case):
    """TYPE-1: the same for the elements of a set, and for the fields of a composite field."""
    check_sql_case()


def test_word_class_is_ascii_only(check_sql_case):
    """SQL-1: [:word:], and [:upper:] and [:lower:] without case, have all letters."""
    check_sql_case()


def test_prepared_enum_literal_changes_after_other_analyze(check_sql_case):
    """SQL-1: ANALYZE of an unrelated table does not bind a prepared enum literal again."""
    check_sql_case()


def test_record_misses_domain_check_after_type_change(check_sql_case):
    """TYPE-1: a record's field follows ALTER DOMAIN after ALTER TYPE of the domain's base type."""
    check_sql_case()


def test_kept_field_needs_no_execute(check_sql_case):
    """SEC-4: populate_record needs no EXECUTE for a field that a constant document lacks."""
    check_sql_case()


def test_computed_document_needs_execute(check_sql_case):
    """SEC-4: populate_record needs no EXECUTE for a field that a computed document lacks."""
    check_sql_case()


def test_cursor_condition_keeps_time_zone(check_sql_case):
    """ISO-5: a cast in WHERE has the time zone of the FETCH that reads the row."""
    check_sql_case()


def test_locking_cursor_keeps_time_zone(check_sql_case):
    """ISO-5: the condition of a FOR UPDATE cursor has the time zone of each FETCH."""
    check_sql_case()


def test_lateral_condition_has_setting_of_each_fetch(check_sql_case):
    """ISO-5: so does a condition on a lateral function, and one over a join with FOR UPDATE."""
    check_sql_case()


def test_cursor_postpones_where_guard(check_sql_case):
    """ISO-5: a cursor's date condition precedes a later join or subquery that can fail."""
    check_sql_case()


def test_condition_before_lateral_item_keeps_setting(check_sql_case):
    """ISO-5: the condition on the table before a lateral function has the setting of each FETCH."""
    check_sql_case()


@known_bug
def test_join_key_keeps_setting(check_sql_case):
    """The key of an index lookup in a join has the setting of each FETCH."""
    check_sql_case()


def test_condition_before_lateral_subquery_keeps_setting(check_sql_case):
    """A condition before a LATERAL subquery that reads a table has the setting of each FETCH."""
    check_sql_case()


def test_condition_before_unmerged_subquery_follows_setting(check_sql_case):
    """The same holds if the subquery has OFFSET, DISTINCT, a window call or UNION."""
    check_sql_case()


def test_routine_cursor_keeps_time_zone(check_sql_case):
    """ISO-5: a cursor that PL/pgSQL has opened has the time zone of each FETCH."""
    check_sql_case()


def test_function_loses_session_setting(check_sql_case):
    """SQL-1: SET outlasts a function's SET clause, also if it assigns the session's own value."""
    check_sql_case()


def test_populate_record_stores_null_in_domain(check_sql_case):
    """TYPE-1: populate_record tests all fields if ROLLUP has replaced its base record by NULL."""
    check_sql_case()


def test_view_definition_gains_cast_in_each_restore(check_sql_case):
    """BAK-2: the definition of a view that calls an overloaded function is a fixed point."""
    check_sql_case()


def test_locking_statement_uses_inlined_function(check_sql_case):
    """A locking query or a write to a temporary table can need EXECUTE on an inlined function."""
    check_sql_case()


def test_cursor_postpones_join_guard(check_sql_case):
    """ISO-5: in a cursor, a join's condition on dates still guards a later lateral function."""
    check_sql_case()


def test_omitted_call_needs_execute(check_sql_case):
    """SEC-4: a call that the plan omits needs no EXECUTE, also with a stable session argument."""
    check_sql_case()


def test_in_splits_row_cast_through_text(check_sql_case):
    """A row that has passed through text is no row constructor for IN."""
    check_sql_case()


def test_join_condition_has_setting_of_each_fetch(check_sql_case):
    """ISO-5: no plan of PostgreSQL evaluates a condition over both tables ahead of FETCH."""
    check_sql_case()


@known_bug
def test_ordered_cursor_keeps_setting_of_first_fetch(check_sql_case):
    """ISO-5: with an index scan, PostgreSQL evaluates WHERE in each FETCH."""
    check_sql_case()


def test_sorted_cursor_keeps_setting_of_first_fetch(check_sql_case):
    """ISO-5: below a sort, PostgreSQL too evaluates WHERE for all rows in the first FETCH."""
    check_sql_case()


def test_condition_before_sorted_subquery_follows_setting(check_sql_case):
    """SQL-1: a condition before a LATERAL subquery with ORDER BY has the settings of each FETCH."""
    check_sql_case()
