# Keeping the source of a rewrite

Releases 0.5 to 0.8 worked this way. [The replica barrier](replica-barrier.md) has replaced it.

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

## Which rows a replay copies

The first replay copied the rows that belong to the lagging shards. That is wrong if the distribution column's value can differ from the rewrite's, after a lost update or
with a volatile conversion. The second compared primary keys, and so brought back rows that intact shards had deleted since. Neither could tell a row that never reached an
intact shard from one that had changed there.

| Option | Assessment |
|---|---|
| Refuse such rewrites while a replica is behind | No migration runs with a dead worker, which the guarantees allow today. A replica can also fall behind during the commit |
| Read the target at the rewrite's timestamp | Holds the horizon for as long as a worker is dead, and cannot match a row whose key is volatile |
| Refuse writes until the repair | The harmful writes precede the abandonment, when nothing is known |
| A manifest | Chosen. The rewrite also writes each source key to the shard that receives the row |

The replay copies the source's rows that no remaining manifest lists. It needs no key and no stable conversion, and changes no row of the target. A volatile distribution value must be
computed once for both relations, so that rewrite converts its rows into the manifest and loads the target from there. A rewrite whose primary key determines the shard needs no manifest.
Rows without a primary key keep their generated keys in a rewrite, so that the manifest of a second lost rewrite recognizes them.
Release 0.1 generated equal keys on different shards, so the keys of a relation that can be that old get their shard's id appended.

The earlier methods remain for three cases: a record of 0.6, a shard that loses the repair itself, and a redistribution after another lost rewrite has given the rows new random keys.

## Keys that do not identify a row

A manifest lists keys, and so does not recognize a row whose key [a lost update has changed](bugs/lost-key-update-hides-rows.md). After the replay of a redistribution, the repair therefore compares
the lagging sources with the table, and saves the rows that it does not find. A [chained manifest](bugs/random-keys-before-redistribution.md) for random keys had the same flaw, and was removed.

## Older copies

A survivor can be an older copy of a disk, from before a rewrite that all replicas have had. Its source is then the only one left. So a record moves to an archive instead of being deleted,
and stays until its table is dropped. A rewrite that kept the rows on their shards is then repeated in full. After a redistribution, the other shards' sources are gone:
a test kept 163 of 200 rows. No disk has the others. Only keeping every source for good would save them, since a copy can have any age.

## What no replay can do

Let a column have the text `none`, which an update replaces by `0` before a type change to `integer`. The survivor of a shard has missed both. Its disk, and every other that remains, would be the same
if the update had written `1`, so no repair can compute the row's value. A conversion that read a table which is gone has the same problem. The only prevention is to refuse rewrites while a replica is
behind, which would stop migrations during every outage to protect against the loss of two more disks. So those rows are saved as text.

The distribution of an empty table is not recorded. It is in nearly every schema script, and losing it is like losing `CREATE TABLE`.
