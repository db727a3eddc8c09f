# Standbys and the restore of one table

[The archive](archive.md) could only fill a new cluster. [The manual](../docs/internals/backups.md#standbys) describes the result.

## Applying changes

| Option | Result |
|---|---|
| Archive the index entries too | The standby needs no expression, but every source pays for reading them, and global entries bind the archive to one shard count. |
| Generate SQL for each change | Rows without a primary key have no identity there, and triggers, defaults and foreign keys must all be suppressed. |
| **Write stored rows by key on the primaries, with the ordinary index writer** | One operator. It needs the source's shard count, because a deletion has no distribution value. |

A transaction applies the net effect of at least one second. Commit order then does not exist, so two rows that exchange a unique value would conflict in
either order. The first pass therefore deletes such rows, and the second inserts whatever is absent. The absence is the only state between the passes.
Tables without a unique secondary index need one pass.

An index that is being built concurrently is left out until it is valid. Following its states would have needed a backfill in a relation that already exists.

## Refusing writes

A flag in the role list would have been cached for a second, is not loaded for the bootstrap role, and would be part of every backup of the standby. The
cluster map is at hand without a wait, also for background work, and the version that permits writes can skip the transaction ids too.

## Traps found by reading

- A sequence has its state before its transaction commits. A restore omits states without an entry, but a standby needs them.
- The standby must never allocate an OID: the replay locks the counter's row, and the allocation is a separate transaction. So it gets an entry for the roles at the start.
- Revoking an unreachable coordinator's locks gives a table a new version, so the standby cannot use the source's versions.
- One batch can update a row and remove its partition. The new tree would route the row to another key.
- A damaged newest manifest was read only for its transaction id. The newest readable one now serves, and the margin of 2,048 id blocks covers the rest.

## One table

Copying the whole definition would restore dependencies on sequences, functions and other tables that the accident has often removed. The copy has a list of
properties instead, and depends only on types. Two passes over the segments are needed, because the table's relation is known only at the end of the first.

No object needs a multipart upload, since protobuf limits the largest file to 2 GiB. The rates of the replay and of a table's restore have not been measured.
