# Key checks and triggers ran by kind instead of by row

**Found by:** an independent model run that tested routines and triggers.

**Symptom:** A trigger could not create the parent or remove the duplicate of a later row (23503, 23505). In `WITH d AS
(DELETE ...) INSERT ...`, the triggers of the insertion ran first, so a sold seat ended as free.

**Cause:** Foreign keys, unique keys and triggers each had a queue, and modifications joined theirs when they started.

**Fix:** [One queue](../event-order.md) in the order of the rows' changes.

**Cost:** If one modification reads the rows of another, and either has a row trigger with SQL, both need a round trip for
each row.

**Tests:** `test_events_equal_postgres`, `test_after_triggers_of_with_query_run_last`,
`test_deferred_foreign_key_precedes_earlier_trigger`, `test_insert_key_check_precedes_trigger_of_earlier_row`,
`test_unique_check_precedes_trigger_of_earlier_row`, `test_key_checks_of_later_rows_precede_after_trigger`,
`test_check_of_updated_row_precedes_trigger`, `test_check_of_replaced_row_precedes_trigger`,
`test_check_of_deleted_row_finds_later_row`. A tester of this fix found a cascade that it hid: `test_early_key_check_hides_cascade`.
