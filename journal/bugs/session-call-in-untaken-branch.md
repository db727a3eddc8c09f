# A session function failed in a branch that no row took

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** `coalesce(approver, current_setting('app.unset'))` gave 42704 although every row had an approver.

**Cause:** The coordinator evaluates such calls for the workers in advance, and postponed only data errors until their
use.

**Fix:** It also postpones the errors for an unknown setting, object or current sequence value.

**Cost:** None.

**Tests:** tests/sql/cases/setting_call_order.sql and `test_session_function_fails_in_untaken_branch`.
