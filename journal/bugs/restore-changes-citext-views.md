# A restore changes or omits views that compare citext

**Found by:** An independent model run that tested the fixes of backups and upgrades.

**Symptom:** A restored view with `IN`, `BETWEEN` or a simple `CASE` on citext and a later text operand ignores case,
unlike the original. A view that applies these forms or `IS DISTINCT FROM` to `citext[]` is not restored. Release 0.2
restores both.

**Cause:** `is_citext_operation` examines only the first two operands, and treats an array as its element type. All
operands are then rewritten as citext.

**Fix:** Open.

**Test:** `test_restore_changes_citext_views` in `tests/reproductions/backups/test_restored_citext_views.py`, an
expected failure.
