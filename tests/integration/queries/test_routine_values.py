"""The domains and collations of the values in routines."""

from harness.promises import check_equal, known_bug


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


@known_bug
def test_locking_cursor_keeps_setting_of_first_fetch(database):
    output = database.run_script("""
        CREATE TABLE items AS SELECT generate_series(1, 3) AS id;
        BEGIN; SET app.tenant = 1;
        DECLARE ids CURSOR FOR SELECT 'row' FROM items
            WHERE id >= current_setting('app.tenant')::int FOR UPDATE;
        FETCH ids; SET app.tenant = 4; FETCH ALL ids; COMMIT""")
    check_equal(output.split(), ["row"])
