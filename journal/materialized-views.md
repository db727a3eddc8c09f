# Materialized views

A materialized view is a table whose descriptor also has a view's definition. Reads, indexes, statistics, distribution, moves and physical
backups therefore needed no change, and the dependency code sees its query. A new `RelationKind` would have touched about 60 tests of the kind.

- A refresh plans `INSERT INTO target SELECT * FROM source` over two copies of the descriptor, one without the query and one without the storage.
- `CONCURRENTLY` deletes and inserts all rows. PostgreSQL writes only the difference, which needs an exact comparison of whole rows; a comparison
  of their text would depend on `extra_float_digits`.
- The backup as SQL text saved no rows of these views. The round-trip test found that, so they followed the physical backup.
