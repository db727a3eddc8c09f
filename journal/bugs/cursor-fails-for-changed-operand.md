# A locking cursor failed if the operand of its IN had changed

**Found by:** a comparison of the promises of 0.3 and 0.4.

**Symptom:** `FETCH` gave 40001.

**Cause:** A statement [runs again](../lock-wait-rule.md) in that case, which a cursor cannot.

**Fix:** If the test is a conjunct and its subquery only filters and joins tables, every plan of PostgreSQL is a join, and skips the row. The cursor now does so too. Other forms keep the error, because their answer depends on the plan.

**Cost:** None.

**Tests:** `test_cursor_skips_row_with_changed_join_operand`. [A later fix](cursor-fails-for-operand-of-union.md) covers more forms.
