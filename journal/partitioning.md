# Partitioning

Four of 30 surveyed programs need declarative partitioning. The requirements: PostgreSQL's results for every statement on the parent, pruning with parameters,
a constant-time `DROP` of an old partition, and no cost for other tables with 1,000 partitions on 2,048 shards.

| Design | For | Against |
|---|---|---|
| One relation per partition, expanded by the binder | `ATTACH` and `DETACH` copy nothing; DDL on a partition exists | `SKIP LOCKED` with `ORDER BY`, upserts, row movement, colocated joins and point plans each need a second implementation. 1,000 partitions on 2,048 shards are 2 million version records per index. |
| One relation, partitions as predicates | No executor change | No pruning, and `DROP` is a `DELETE` |
| One relation, a hidden column in the primary key | Pruning by ordinary restrictions | The column leaks into conflict targets, foreign keys, replica identities and every catalog; tables without a key need another mechanism |
| **One relation, a storage number before each row key** | All statements reuse their paths; pruning is a choice of key ranges | `ATTACH` and `DETACH` copy rows; locks cover the whole table; each request carries the tree |

Only the last was built; the others were rejected by reading the planner, without measurements. DDL on a partition works through a projection of the root's descriptor
that the catalog merges back, which avoided a partition case in each command.

## Measurements

One run each with the development build: 2,048 shards, three workers and two coordinators on four cores, at a load average near 200. The figures show only
orders of magnitude. CPU time is that of all nodes, and each table has 200,000 rows.

| CPU per statement, ms | No partitions | 10 partitions | 1,000 partitions |
|---|---|---|---|
| Select by key | 0.47 | 0.68 | 0.52 |
| Update by key | 1.3 | 1.9 | 2.6 |
| All rows of one distribution value | 0.40 | 0.25 | 1.4 |
| `count(*)` | 23 | 27 | 70 |
| Load all rows | 840 | 1,930 | 950 |

| Wall time | ms |
|---|---|
| `DROP` of a partition with 300,000 rows | 46 and 71 |
| `DROP` of an empty partition, just after the load | 644 |
| `DROP` of an empty ordinary table | 130 |
| `DROP` of one of 1,000 partitions | 213 |
| `DETACH` of 300,000 rows | 535 |
| 980 partitions, created in one transaction | 19,000 |
| `DROP` of their root | 5,100 |

The last two are quadratic, because each partition reads or writes the root's descriptor. The background deletion also starts each batch at the
first retired key, so it skips the tombstones of earlier batches.

## Details that were not obvious

- A retired row keeps its entries in unique indexes. Adding the storage number to each entry would have changed the entry format, so DDL instead deletes the
  retired rows when their keys become reachable again. An index that is built later lacks their entries, so the deletion checks the owner of each unique entry.
- The primary key's order holds only within a leaf, so the planner uses it only if the key columns of the tree have one value each.
- Projections share the root's relation id. Fragments and the changes for foreign keys identified a table by that id, and now use the OID too.
- Hash partitioning uses PostgreSQL's hash, because `pg_dump` copies rows into the partitions and not through the root.
