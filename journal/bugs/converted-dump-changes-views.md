# The conversion of earlier queries changed views

**Found by:** loading further forms of queries with `tessera.legacy_dump`.

| Symptom | Cause | Fix |
|---|---|---|
| A view of `(alias).*` was no longer updatable, used no index, and failed with `DISTINCT` and `ORDER BY` | The fields of `coalesce(alias, NULL)` were computed from the whole row | Their expansion is that of the row |
| A call on a column of `(f()).*` chose the overload for a domain | Only single fields lost their domains | The expansion becomes a list of fields |
| The column of `(f()).price::text` was named `coalesce` | Only a plain field got an alias | So does one within a cast, a subscript or `COLLATE` |
| `(f()).price` of a set-returning function gave 0A000 | `coalesce` cannot contain that call | The field keeps its domain |
| A view that used the LSN of another view as text did not load | The other view was bound without the casts | A dump of 0.5 always gets them |
| A view of 0.8 with `length(lsn)` over another view or a table failed after the upgrade, without a log message, and was not restored | Only queries that named `pg_replication_slots` were converted | Any relation with an LSN gets the casts |

**Tests:** `test_upgrade_keeps_implicit_casts_of_lsns`, and the last four in `test_views_of_0_5.py`.
