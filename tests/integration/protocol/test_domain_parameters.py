"""Parameters whose type is inferred from a domain."""

import pytest

from harness.wire_client import SYNC, SqlError, encode_statement, extract_rows


def test_domain_parameter_gets_modifier(check_sql_case):
    """TYPE-1: a parameter obeys the length or the interval unit of its domain."""
    check_sql_case()


def test_bound_domain_parameter_gets_modifier(database):
    connection = database.open_wire_connection()
    connection.run_query("CREATE DOMAIN code AS varchar(3)")
    connection.run_query("CREATE DOMAIN minutes AS interval minute")

    def read_values(*parameters):
        request = encode_statement("SELECT $1::code, $2::minutes", parameters) + SYNC
        return extract_rows(connection.exchange_messages(request))

    assert read_values("abc", "15") == [("abc", "00:15:00")]
    with pytest.raises(SqlError, match="22001"):
        read_values("abcd", "15")
