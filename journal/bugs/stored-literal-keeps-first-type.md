# A view or check stored a literal as its first comparison had parsed it

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** A view with `'2025-06-10 18:30' BETWEEN a_date AND a_timestamp` had other rows than its query, and
such a check accepted a row that violates it.

**Cause:** Date and time literals are stored in a form that does not depend on the session, and that form came from the
first parse alone.

**Fix:** The stored text must give the same value as each type that the literal has. If no text does, as for `'today' IN
(a_date, a_text)`, the definition gets 0A000. A definition that 0.2 has stored has lost the time of day, and must be
created again.

**Cost:** None.

**Tests:** `test_stored_literal_keeps_first_type`, tests/sql/cases/literals_with_several_types.sql.
