# A subquery missed its statement's nextval or set_config

**Found by:** an independent model run that compared query results with PostgreSQL 15. The time zone was found by an
independent model run that tested clients and connectors.

**How it showed:** `(SELECT currval('s'))` stored an item under the previous order. After `set_config`, a subquery
returned the previous seller's row, and a new `TimeZone` had no effect until the next statement.

**Cause:** Uncorrelated subqueries, the stable session calls of fragments and the format settings were all evaluated
before the statement's first row.

**Fix:** The binder defers a subquery to its first use if another call of the statement, or a column default, can change
what it reads. If that call comes later in the text, the statement is bound twice. Each `set_config` refreshes the
format settings and the calls whose results workers receive. Deferring every subquery beside a `set_config` was tried
first, and made unrelated subqueries in `ON CONFLICT` and window frames unsupported.

**Cost:** A deferred subquery selects no shards or keys, and gives 0A000 in clauses that cannot run a correlated one.

**Tests:** tests/sql/cases/setting_call_order.sql, `test_subquery_reads_stale_currval`,
`test_subquery_reads_stale_setting` and `test_set_config_time_zone_ignored_by_its_statement`.
