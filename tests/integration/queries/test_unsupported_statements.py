"""An error names the whole statement that is not supported."""

import psycopg
import pytest


@pytest.mark.parametrize(("name", "remainder"), [
    ("CREATE EVENT TRIGGER", "t ON sql_drop EXECUTE FUNCTION f()"),
    ("CREATE TEXT SEARCH PARSER", "p (START = f)"),
    ("CREATE OR REPLACE RULE", "r AS ON INSERT TO t DO NOTHING"),
    ("DROP FOREIGN DATA WRAPPER", "w"),
    ("DROP OPERATOR CLASS", "c USING btree"),
    ("COMMENT ON LARGE OBJECT", "1 IS ''"),
])
def test_error_names_the_statement(database, name, remainder):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=f"^{name} is not supported"):
        database.open_connection().execute(f"{name} {remainder}")
