# A COPY error from a domain or a trigger does not name the line

**Found by:** reading the code of triggers.

**Symptom:** The context of an error from a domain, a generated column or a `BEFORE` trigger lacked `line N`.

**Cause:** Only the parser and the workers gave an error the ordinal of its row. The failed `INSERT` of a trigger passed on the ordinal of its own row.

**Fix:** The projection and the trigger operator look up the ordinal of their current row, and a routine's statement clears its own. The line follows the trigger's context.

**Cost:** None.

**Tests:** `test_line_of_domain_or_trigger_error`.
