"""Triggers, functions and key checks see the rows and index entries that PostgreSQL shows them."""


def test_deferred_trigger_commits_violations(check_sql_case):
    """CON-1, CON-3: COMMIT also runs the events that its deferred triggers add."""
    check_sql_case()


def test_deferred_trigger_makes_constraints_immediate(check_sql_case):
    """TRG-1, CON-3: deferred constraints stay deferred within a trigger at COMMIT."""
    check_sql_case()


def test_deferred_foreign_key_precedes_earlier_trigger(check_sql_case):
    """TRG-1: deferred triggers and key checks run in the order of their statements."""
    check_sql_case()


def test_deferred_trigger_sees_old_table_name(check_sql_case):
    """TRG-1: a deferred trigger sees the names that its table has when it runs."""
    check_sql_case()


def test_insert_key_check_precedes_trigger_of_earlier_row(check_sql_case):
    """TRG-1: the key check of a row follows the AFTER triggers of the earlier rows."""
    check_sql_case()


def test_unique_check_precedes_trigger_of_earlier_row(check_sql_case):
    """TRG-1: a trigger can remove a duplicate before the check of its last write, and no later."""
    check_sql_case()


def test_after_triggers_of_with_query_run_last(check_sql_case):
    """TRG-1: the events of a RETURNING row precede those of the row that is made from it."""
    check_sql_case()


def test_key_check_of_replaced_row_fails(check_sql_case):
    """CON-3: a referencing value that the statement has replaced again is not checked."""
    check_sql_case()


def test_moved_row_checks_unchanged_foreign_key(check_sql_case):
    """SQL-7: a move to another shard does not check an unchanged foreign key."""
    check_sql_case()


def test_update_of_generated_column_skips_trigger(check_sql_case):
    """TRG-1: with a BEFORE UPDATE trigger, each generated column counts as updated."""
    check_sql_case()


def test_upsert_inserts_after_trigger_deletes_row(check_sql_case):
    """TRG-1: an upsert gives 27000 if its BEFORE UPDATE trigger changes the conflicting row."""
    check_sql_case()


def test_explain_of_upsert_with_trigger_ends_session(check_sql_case):
    """SQL-1: EXPLAIN describes an upsert that returns the old row to its triggers."""
    check_sql_case()


def test_overload_hides_trigger_query(check_sql_case):
    """TRG-4: a BEFORE trigger sees the earlier rows through a function with a built-in name."""
    check_sql_case()


def test_function_misses_relocated_rows(check_sql_case):
    """FN-1, SQL-7: a function in an UPDATE sees the rows that have moved to other shards."""
    check_sql_case()


def test_trigger_after_with_query_corrupts_index(check_sql_case):
    """IDX-1: each kind of trigger finds the global index entries of an earlier modification."""
    check_sql_case()


def test_stable_wrapper_corrupts_global_index(check_sql_case):
    """IDX-1: so does a VOLATILE function that a STABLE one calls."""
    check_sql_case()


def test_replaced_function_duplicates_index_rows(check_sql_case):
    """IDX-1: an index matches its table after the replacement of its function."""
    check_sql_case()


def test_upsert_with_trigger_drops_row(check_sql_case):
    """TRG-4: each row of an upsert finds the keys that the earlier updates have freed."""
    check_sql_case()


def test_returning_sequence_value_follows_last_trigger(check_sql_case):
    """TRG-1: RETURNING reads the sequence values and settings of its own row's trigger."""
    check_sql_case()


def test_foreign_key_on_composite_type_fails(check_sql_case):
    """CON-3: a foreign key can have a column of a composite type."""
    check_sql_case()


def test_upsert_with_trigger_affects_row_twice(check_sql_case):
    """TRG-4: an upsert gives 21000 for the second row with a key whose update awaits a trigger."""
    check_sql_case()


def test_check_of_updated_row_precedes_trigger(check_sql_case):
    """CON-3: a row's deferred check follows the triggers that precede its last update."""
    check_sql_case()


def test_check_of_replaced_row_precedes_trigger(check_sql_case):
    """CON-3: the deferred check of a deleted row ignores a later row with the same value."""
    check_sql_case()


def test_early_key_check_hides_cascade(check_sql_case):
    """CON-3: a row's key is checked after the cascades of the earlier rows."""
    check_sql_case()


def test_check_of_deleted_row_finds_later_row(check_sql_case):
    """CON-3: a row that a trigger has deleted is not checked, even if a later one has its value."""
    check_sql_case()


def test_key_check_is_skipped_after_trigger_changes_primary_key(check_sql_case):
    """CON-3: a row whose primary key a trigger has changed is checked before a later cascade."""
    check_sql_case()


def test_deleted_rows_with_same_missing_key_fail(check_sql_case):
    """CON-3: a row that a trigger has deleted is not checked in a table without a primary key."""
    check_sql_case()


def test_repaired_rows_with_same_missing_key_fail(check_sql_case):
    """CON-3: the check of a key skips a row that an earlier trigger has repaired or deleted."""
    check_sql_case()
