# The arguments of one window ran in another order

**Found by:** An independent model run that tested recent fixes of the planner.

**Symptom:** In `last_value(nextval('s')) OVER w, max(currval('s')) OVER w`, `currval` returned an earlier statement's value.

**Cause:** [Volatile arguments of value functions](volatile-window-argument-runs-once.md) ran after the window, and all
other operands before it.

**Fix:** Arguments run after the window only if all remaining operands are immutable.

**Cost:** In other windows, a volatile argument runs once for each input row again.

**Tests:** `test_window_arguments_keep_call_order`, `test_window_argument_reads_preceding_setting`.
