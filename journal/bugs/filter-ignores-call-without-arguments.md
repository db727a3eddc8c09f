# FILTER did not prevent a call without arguments

**Found by:** an independent model run that tested routines.

**Symptom:** `count(issue_voucher()) FILTER (WHERE is_paid)` issued a voucher for every row.

**Cause:** Arguments without operands were taken for constants or columns, and were not guarded.

**Fix:** A call with side effects is always guarded.

**Test:** `test_filter_and_list_guard_calls`.
