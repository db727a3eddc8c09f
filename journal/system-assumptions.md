# Ids without etcd, and other assumptions about the system

None of these changes is on a transaction's path, so the options were compared by argument.

## Id blocks

The controller allocated id blocks in etcd. After a restore of etcd it skipped 1,024 to 9,216 blocks
past the highest one that a reachable worker reported. Two restores that heard from different workers
could therefore issue the same block, and a lookup would return another transaction's status.

| Option | Why not, or why |
|---|---|
| A wider random skip | Still a probability, and blocks have only 22 bits. |
| A majority of all workers saves each block | A cluster that has lost half of its workers could start no coordinator. The set of workers changes, so two majorities need not intersect, and one lost disk breaks the intersection too. |
| Wait for all workers after a restore | A restore is not always detectable: the workers that know of the lost writes can be the ones that are down. |
| **Allocate in the log of shard 0** | That log already survives a lost disk, membership changes and the loss of etcd. A new coordinator needs shard 0 for the catalog anyway, and a running one asks for its next block 2^27 ids ahead. |

The entry only names the first id of the block, because every shard already tracked the highest block
in its log. The controller's allocation and its wait for the workers were deleted. Its old counter is
still sent as a lower bound, for data of release 0.1.

## The controller's state and etcd's request limit

A change was one etcd transaction, limited to 1.5 MiB. The limits on nodes kept the node records below
that, but 8,192 shards with a queued move each were not counted. Lower limits on moves would have
made a rebalance of a large cluster take several plans. Instead, each record has two keys, and a
change that is too large writes the unused ones first and then one selector. Ordinary changes are
still one transaction.

History was compacted when the revision was a multiple of 1,000. One failed request skipped a
compaction, and 2,000 revisions of 1 MiB exceed etcd's default quota of 2 GiB. It is now compacted
after 1,000 revisions or 64 MiB. On NOSPACE the controller compacts, defragments and deactivates the
alarm; a test does that against an etcd with a quota of 16 MiB.

## EIO

A worker exited on EIO and used the same files at its next start. After a failed read it would fail
again forever. After a failed sync, Linux marks the pages clean, so the next process could read log
frames from the page cache that the disk does not have. EIO is now treated as corruption: the data is
discarded once the other workers serve every shard. RocksDB keeps only the text of an error number,
so that text is what is matched.
