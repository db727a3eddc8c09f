# `lastval` in `RETURNING` ignores the evaluation order of `VALUES`

**Found by:** an independent model run that tested the changes to SQL results.

**How it showed:** A multi-row `INSERT` listed `nextval` for a column after a serial one. `RETURNING lastval()`
returned the listed value instead of the serial one, as in release 0.2. If both use one sequence, `currval` is wrong
too, unlike in 0.2.

**Cause:** `replace_sequence_reads` assumes column order, but `evaluate_defaults_last` evaluates defaults after the
listed values.

**Fix:** It orders the columns as they are evaluated: those of the source first, and then the defaults.

**Cost:** None.

**Test:** `test_returned_lastval_ignores_values_order` in tests/integration/queries/test_session_call_order.py.
