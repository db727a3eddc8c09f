# Statistics and cost-based plans

## Problem

The planner ranked tables and indexes by the form of their conditions alone. Twenty ordinary queries
(`bench/sql/application_queries.py`, written before any of this work) showed the price: `status = 'done'` matched 96% of the
orders and still beat the index of the `ORDER BY`, and a join started from it instead of one e-mail address.

## Where statistics live

Only the first option was built. The others were reasoned about and not measured.

- **In each coordinator's memory, sampled on demand.** A sample is a plain RPC outside any transaction, so it cannot block
  DDL, and there is no stored format. The planner requests statistics only if it has a choice, so a workload of key
  lookups never causes a sample. The price is that a restart forgets them, and that coordinators can briefly disagree.
- **In the catalog,** as in PostgreSQL. Each update would be a write to shard 0 beside DDL's locks, and some node would have to
  decide when, for all tables, used or not.
- **Counters on the write path** would tell when a table has changed, but cost the main job. Instead a sample expires after 1 s, doubling
  to 5 minutes while nothing changes much, and after no less than 100 times its own duration.

A cached plan checks two atomics for each table that it consulted. A plan with a literal such as `'now'` is never made again for
statistics, because that would change its meaning.

## Sampling

Hashing makes any shards a random sample of the distribution keys, so eight worker event loops each read whole shards until
they have 8,192 rows. Further loops are asked only if those had almost none, as with a few large tenants.

An undistributed table is one shard, whose first rows are no sample. Its size on disk mixes compression with garbage, and evenly spaced
keys fail for text and composite keys. The sampler bisects the key range between the real first and last keys, and below 128 paths follows a
random half with twice the weight. It estimated 861,772 rows for 860,001, and the hashed sample 501,155 for 500,000.
It bypasses the row cache, so that it evicts nothing.

**Wrong guess:** that acknowledged rows are in the store. `ANALYZE` right after a load counted 3,109 of 60,000 rows, because
the commit was still being applied. The sampler now waits for the earlier commits, as a reader does.

## Costs and the search

`JoinGraph` is the logical plan, and `JoinOrder` the choice; neither has operators. The search is dynamic programming over left-deep
orders, which keeps fewer sets of each size as the tables get more, so one algorithm serves 2 to 128 of them. It also
costs a semi-join that comes first as its distinct keys, a broadcast of any small table, and reading one table in the order of a `LIMIT`.
The constants in `costs.h` are rough ratios from the executor's own thresholds, not a calibration.

The join operator still changes from lookups to hashing by the rows that it sees. So the planner never
replaces a lookup with a plain scan, only with a better index: a wrong estimate then costs a factor, not a table.
For the same reason a table of up to 1,000 rows keeps the index that the assumptions choose.

## Plans that statistics did not fix

- **Each loop sent a whole page.** For the queue, 6 loops each read 128 rows from about 110 shards, to lock 10. Now a loop sends its share
  plus three standard deviations and marks its last row. The merged page is complete up to the first mark, so skew costs another page and never a row.
  A smaller page for all was rejected: consumers that hold their rows would always need a second one.
- **Many keys on all shards** either sought each key on each shard or read the whole table. The scan now reads the index
  from the first key to the last, and changes to seeks if it passes too many entries.
- An `OR` of bounds gives a key range, `LIMIT` moves below a grouping by the first table's key, and several extremes read one index each.
