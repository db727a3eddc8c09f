# Keeping the source of a rewrite

An abandonment of two workers may lose the commits that the third lacks. A rewrite is one commit that moves every row, so
[losing it lost rows of any age](bugs/lost-rewrite-loses-earlier-rows.md).

| Option | Result |
|---|---|
| Repeat the rewrite from the lagging shards' own rows, as in 0.5 | Impossible if rows change their shard: the other shards have dropped the source |
| Commit only once all replicas have the new rows | No migration runs while a worker is down, and the decision itself can still be lost |
| Keep the source until all replicas have the commit | Chosen. It costs only disk space |

The commit gives the source a version that no plan has, and stores a record on shard 0 and up to 15 others. Each coordinator that sees a record asks all primaries
whether all of their replicas have the table's present version, and then drops the source and the record.

If the catalog has lost the rewrite, the repair can go either way. Undoing it would lose the commits that healthy shards have taken since. Completing it would lose what clients
write to the source between the abandonment and the repair. So it is completed, and a coordinator refuses a table whose rewrite another shard has and shard 0 lacks.
It is undone only if the new definition does not fit the rest of the catalog. The later rows then go to a table of their own, as do earlier rows whose conversion fails.

A replay copies the rows that belong to the lagging shards. That is wrong if the distribution column's value can differ from the rewrite's, after a lost update or
with a volatile conversion: the first version then omitted some rows and duplicated others, as an independent model run found. Such rows are now compared by their
primary keys, which can bring back one that was deleted later. If the key itself is volatile, all rows are converted again and the target's are saved. A table without a key gets
a saved copy of the uncertain rows, and can still lack or repeat those whose distribution column had a lost update.

The distribution of an empty table is not recorded. It is in nearly every schema script, and losing it is like losing `CREATE TABLE`.
