# The state of the known bugs

K1 to K60 are the bugs and observations that the project's records had at release 0.2, and X1 to X39 the exceptions and
contradictions in its [promises](promises.md). [bugs/](bugs) has one entry for each bug that was reproduced. "Open" without
an attempt means that nobody has tried a fix yet. `test_postgres_differences.py` has expected failures for K12, K17, K32, K38,
K39, K44 and K45.

## Bugs of release 0.2

| Id | Subject | State |
|---|---|---|
| K1 | Two empty workers | Fixed. Two old disks are a known issue |
| K2 | Abandoning two of three workers loses commits | No bug: the operator passes `--accept-data-loss` |
| K3, K4 | Restored or emptied etcd | Fixed |
| K5 | A clean stop within an old lease | Fixed; shown only in the simulation |
| K6 | A write misses a `SHARE` holder's rows | Fixed |
| K7 | `NOWAIT` and `SKIP LOCKED` reveal speculation | Fixed without a failover; a known issue after one |
| K8 | Increments are no mutex | Fixed |
| K9 | Two holders of an advisory lock | Fixed for sequences. Effects outside the database need a fencing token, since a client can be paused |
| K10 | A snapshot from before an abandonment | Fixed, except for a known issue |
| K11 | Suspended machines | Leases count a suspension, which was not reproduced. A hypervisor can still hide a pause |
| K12 | Windows read ahead of `LIMIT` | Open |
| K13, K14 | Key order decides about 23505 and 23503 | No bug: SQL leaves the order of rows open |
| K15 | Casts to `name`, `trim_array` | Fixed or refuted |
| K16 | citext order, regular expression classes, float sums | Fixed, but `[:punct:]` differs for about 400 characters, and two classes for 2. The order of float sums is no bug |
| K17, K18 | Input that PostgreSQL refuses; its regression tests | Open; the 236 differences in rows are not classified |
| K19 | `tessera check` and a lagging replica | Fixed |
| K20 | Certificates cannot be revoked | A missing feature |
| K21 | A node without `--tls-dir` | Fixed |
| K22 | Roles use up shared resources | Fixed for the role list; otherwise open |
| K23, K30, K46 | Blocked event loops and exceeded budgets | Known issues |
| K24, K25 | Cutover without controllers; undetected faults | Fixed |
| K26 | A disk with no byte left | Open |
| K27 | A restarted shard needs all replicas | The price of P7 |
| K28 | Locks after `tessera_resolve_xact` | Fixed |
| K29 | A paused coordinator on the shared port | Known issue |
| K31 | 40001 from another table's key changes | Fixed; the seeds 92101 and 92107 were not run again |
| K32, K33, K37 to K39 | Further 40001, 40P01 and waits | Open. K33 now needs `speculative_increments` |
| K34, K35 | Slow failbacks and moves in the fault suite | Open; their seeds were not run again |
| K36 | 40P01 from table locks | Both cases are fixed; another is a known issue |
| K40 | An error hides the commits of `CONCURRENTLY` | Fixed: the error is no longer a retryable one |
| K41 | NULL verdicts | Fixed for outages and clocks. After an abandonment the verdict may be lost, so NULL is true |
| K42 | Reserved ids | Fixed for unallocated blocks. Read-only transactions are skipped because drivers run them unasked, and an early lookup aborts so that its verdict is final |
| K43 | An unreachable or paused coordinator | LOCK-12 promises the 40001; the 72000 is open |
| K44, K45 | Errors that PostgreSQL lacks | Open. The 42501 of `LIKE` did not recur in six forms |
| K47 | Dumps into PostgreSQL | Fixed for extension calls; the private options are a known issue |
| K48 to K52, K54, K55 | Unfreed state, monitoring gaps, unexplained stalls | Open |
| K53 | 3 of 82 backups failed | One cause that fits is fixed; the original messages were not kept |
| K56 | Locks after `ROLLBACK TO` | Not checked again |
| K57 to K59 | Gaps in the tests | Open. The mutations `conditional_vote_exceeds_the_ceiling` and `read_above_ceiling` go undetected |
| K60 | A restarted coordinator's first statement | Fixed |

## Exceptions and contradictions

| Id | State |
|---|---|
| X1, X2, X4, X8, X12, X13, X15, X18, X22 | Partly fixed: see K1 and K2, K41, K40, K25, K31 and K32, K8 and K33, K36 and K9, K16, and K21 |
| X3, X5 to X7, X9 to X11, X14, X16, X17, X19 to X21, X23, X24 | Unchanged |
| X25 to X32, X34 to X39 | Removed from the manual |
| X33 | Open, as K37 |

## Suspected, or seen once

None of these has an expected-failure test.

| Could cause | Suspicion |
|---|---|
| Lost data | After a restore of etcd, a resumed process that had been replaced, and a replica that never heard of its successor, look like a current majority |
| Lost data | A row that `ADD COLUMN` has taken above 32 MiB is named and omitted by a restore; a test asserts that behavior. Restores of `pg_dump` output and of backups of 0.2 recompute generated values |
| A wrong answer | A snapshot can have a later commit without an earlier one in [three](bugs/snapshot-has-later-commit-without-earlier.md) narrow [races](bugs/snapshot-misses-observed-commit.md) |
| A wrong answer | A removed coordinator's running statement or queued `COMMIT` needs no membership lease |
| A wrong answer | An unreachable coordinator keeps an old definition if the DDL's coordinator dies right after its commit |
| A wrong answer | After Bind and Flush alone, a portal sees other sessions' commits until its Execute. Parse does not fix a `REPEATABLE READ` snapshot (seen once) |
| A wrong answer | A condition uses the old time zone beside `FROM (SELECT set_config('timezone', ...))` (seen once). Some citext comparisons in a dump are case-sensitive in PostgreSQL |
| A security hole | A superuser's `LOCK` of a view skips its owner's privileges (seen once) |
| An error or a wait | 23503 or 23514 instead of 40001 after a lost lock; a `SERIALIZABLE` commit waits for a reader in doubt; `lock_timeout` does not end a scan before a sort; two DDL statements on one table can deadlock |
