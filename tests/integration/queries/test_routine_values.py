"""The domains and collations of the values in routines."""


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
