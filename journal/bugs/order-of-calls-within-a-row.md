# The calls of one row ran in another order

**Found by:** an independent model run that compared query results with PostgreSQL 15.

**How it showed:** `SET barcode = DEFAULT, serial_number = DEFAULT` stored the barcode of the old number. Multi-row
`VALUES`, row comparisons and sorts by a subquery also gave other sequence values than PostgreSQL.

**Cause:** Assignments kept their written order, `VALUES` was merged with the defaults, and rewrites repeated
volatile operands.

**Fix:** Assignments are sorted by column. The listed values of a row precede its defaults. A volatile operand is
evaluated once, and outputs with side effects follow the sort.

**Cost:** None.

**Tests:** tests/sql/cases/sequence_call_order.sql and `test_update_evaluates_in_set_order`.
