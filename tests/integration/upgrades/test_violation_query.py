"""The manual's query for the rows that release 0.4 could commit against a key."""

import re
from pathlib import Path

from harness.promises import check_equal

MANUAL_PATH = Path(__file__).parents[3] / "docs/operations/installation.md"


def test_query_lists_orphans(database):
    query, = re.findall(r"```sql\n(WITH keys .*?)```", MANUAL_PATH.read_text(), re.DOTALL)
    output = database.run_script("""
        CREATE TABLE parents (a int, "B" text, PRIMARY KEY (a, "B"));
        CREATE TABLE children (y text, x int UNIQUE DEFERRABLE,
            CONSTRAINT parent_key FOREIGN KEY (x, y) REFERENCES parents DEFERRABLE);
        INSERT INTO parents VALUES (1, 'a');
        SET session_replication_role = replica;
        INSERT INTO children VALUES ('a', 1), ('b', 2), (NULL, 3);
        """ + query)
    check_equal(output, "parent_key|2|b")
