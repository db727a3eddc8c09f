# A restore changes or omits views that compare citext

**Found by:** An independent model run that tested the fixes of backups and upgrades.

**Symptom:** A restored view with `IN`, `BETWEEN` or a simple `CASE` on citext and a later text operand ignores case,
unlike the original. A view that applies these forms or `IS DISTINCT FROM` to `citext[]` is not restored. Release 0.2
restores both.

**Cause:** `is_citext_operation` examines only the first two operands, and treats an array as its element type. All
operands are then rewritten as citext.

**Fix:** An expression is rewritten only if each of its comparisons uses an operator of citext. An array stands for its
elements only on the right of `ANY` or `ALL`. An expression that mixes citext and text is
[split into its comparisons](dump-changes-meaning-in-postgresql.md) or keeps its form.

**Test:** `test_restore_changes_citext_views` in `tests/integration/backups/test_restored_citext_views.py`.
