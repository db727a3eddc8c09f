# The state of the known bugs

K1 to K60 are the bugs and observations that the project's records had at release 0.2, and X1 to X39 the exceptions and
contradictions in its promises (`journal/promises.md` at 24bb7f74). [bugs/](bugs) has one entry for each bug that was reproduced. "Open" without
an attempt means that nobody has tried a fix yet. `test_postgres_differences.py` has expected failures for K17, K38, K39 and K45.
The leads of independent test runs on [storage](leads-storage.md) and on [SQL](leads-sql.md) have their own tables.

## Bugs of release 0.2

| Id | Subject | State |
|---|---|---|
| K1 | Two empty workers | Fixed, also for old disks and file copies. Block-level images are [refused while a witness runs](proof-of-current-replicas.md) |
| K2 | Abandoning two of three workers loses commits | No bug: the operator passes `--accept-data-loss` |
| K3, K4 | Restored or emptied etcd | [Fixed](proof-of-current-replicas.md) |
| K5 | A clean stop within an old lease | Fixed; shown only in the simulation |
| K6 | A write misses a `SHARE` holder's rows | Fixed |
| K7 | `NOWAIT` and `SKIP LOCKED` reveal speculation | Fixed |
| K8 | Increments are no mutex | Fixed |
| K9 | Two holders of an advisory lock | Fixed for sequences. Effects outside the database need a fencing token, since a client can be paused |
| K10 | A snapshot from before an abandonment | Fixed |
| K11 | Suspended machines | Leases count a suspension, which was not reproduced. [Reads and writes](confirmation-rounds.md) and [most cached definitions](bugs/stopped-clocks-extend-definition-lease.md) are confirmed without a clock. The rest is a known issue |
| K12 | Windows read ahead of `LIMIT` | Fixed |
| K13, K14 | Key order decides about 23505 and 23503 | No bug: SQL leaves the order of rows open |
| K15 | Casts to `name`, `trim_array` | Fixed or refuted |
| K16 | citext order, regular expression classes, float sums | Fixed. The order of float sums is no bug |
| K17 | Input that PostgreSQL refuses | Open, not attempted: the manual accepts it, and a refusal would break programs and stored definitions |
| K18 | PostgreSQL's regression tests | [Classified](postgresql-conformance.md): no difference in rows is a wrong value of user data |
| K19 | `tessera check` and a lagging replica | Fixed |
| K20 | Certificates cannot be revoked | A missing feature |
| K21 | A node without `--tls-dir` | Fixed |
| K22 | Roles use up shared resources | Fixed for the role list and `temp_file_limit`. [Type definitions](bugs/type-definitions-are-never-freed.md) are a known issue |
| K23, K30, K46 | Blocked event loops and exceeded budgets | The reproductions are fixed. Without a test: deferred checks and concurrent rewrites bind on the loop, one function call stops only where it checks, and values of 100 MB can exceed a budget briefly. The stall in a checkpoint is a known issue |
| K24, K25 | Cutover without controllers; undetected faults | Fixed |
| K26 | A disk with no byte left | Fixed with space that workers hold back. Another program that keeps writing can still use that up |
| K27 | A restarted shard needs all replicas | The price of P7 |
| K28 | Locks after `tessera_resolve_xact` | Fixed |
| K29 | A paused coordinator on the shared port | Fixed |
| K31 | 40001 from another table's key changes | Fixed |
| K32 | 40001 after a lock wait | Fixed: the statement runs again. It remains in cursors, after returned rows, and for one shard's statement that meets a moved row after a write |
| K33 | Errors from speculation | Only with `speculative_increments` |
| K37 to K39 | Further 40P01, 40001 and waits | Fixed for `KEY SHARE`, `INSERT`, updates of up to 4,096 rows, and [constants that violate a constraint](bugs/violating-update-waits-for-lock.md). The others are known issues, some with [failed attempts](bugs/open-needless-errors-and-waits.md) |
| K34, K35 | Slow failbacks and moves in the fault suite | K35 is fixed, and [all seven seeds](fault-suite.md) have passed. Transactions that cannot migrate are a known issue |
| K36 | 40P01 from table locks | Fixed |
| K40 | An error hides the commits of `CONCURRENTLY` | Fixed: the error is no longer a retryable one |
| K41 | NULL verdicts | Fixed for outages and clocks. After an abandonment the verdict may be lost, so NULL is true |
| K42 | Reserved ids | Fixed for unallocated blocks. Read-only transactions are skipped because drivers run them unasked, and an early lookup aborts so that its verdict is final |
| K43 | An unreachable or paused coordinator | LOCK-12 promises the 40001, and ISO-4 the 72000 |
| K44, K45 | Errors that PostgreSQL lacks | K44 gives 0A000. K45 is fixed, except for 55006 at `FETCH` after own DDL, and an unfetched row of a `UNION`. The 42501 of `LIKE` did not recur in six forms |
| K47 | Dumps into PostgreSQL | Fixed |
| K48 | Unfreed state | Fixed for temporary and dropped sequences; [the rest](bugs/state-of-dropped-relations-remains.md) is a known issue |
| K49 | Gaps in monitoring | The console counts failures and notices missing controllers. The rest are missing features |
| K50 | A failed load on 40 new workers | The load retries. The late probes did not recur on one machine |
| K51 | Slow writes around a move | Reproduced without a move, and [fixed](bugs/writes-wait-for-throttled-commit.md) |
| K52 | Stalls on new tables | [Reproduced and partly fixed](hot-row-convoys.md) |
| K54, K55 | Stalls in early builds | K54 did not recur in 450 seeds. See the [leads](leads-storage.md) |
| K53 | 3 of 82 backups failed | One cause that fits is fixed; the original messages were not kept |
| K56 | Locks after `ROLLBACK TO` | No longer occurs |
| K57 to K59 | Gaps in the tests | Partly open. CI runs only a sample of the mutations, and [one other is undetected](flaky-tests.md) |
| K60 | A restarted coordinator's first statement | Fixed |

## Exceptions and contradictions

| Id | State |
|---|---|
| X1, X2, X4, X8, X12, X13, X15, X18, X22 | Partly fixed: see K1 and K2, K41, K40, K25, K31 and K32, K8 and K33, K36 and K9, K16, and K21 |
| X3, X5, X21 | Unchanged: a privilege, an operator's choice and missing features |
| X6, X7, X10 | Unchanged: refusals and waits that safety requires. See K27 and K43 |
| X9, X11 | Partly fixed: see K23, K24, K26, K34 and K35. The other waits have no expected failure |
| X14 | Unchanged: escrow is opt-in, and `SERIALIZABLE` may give 40001 |
| X16, X19 | Known issues, some with expected failures in `test_postgres_differences.py` |
| X17, X20 | No bugs: see K13, K14 and K42 |
| X23, X24 | Partly fixed: see K22, K23 and K46. Encrypted backups are a missing feature |
| X25 to X32, X34 to X39 | Removed from the manual |
| X33 | See K37 |

## Suspected, or seen once

None of these has an expected-failure test.

| Could cause | Suspicion |
|---|---|
| An error or a wait | A `SERIALIZABLE` commit waits for a reader in doubt |
| An error or a wait | A move's target that applies entries more slowly than they are written never catches up |
| An error or a wait | Two fault runs on a loaded machine had lock waits of 6 to 7 s after their last fault. In one recorded history, a `VACUUM` exceeded the client's timeout |
| A crash or an error | Two [failures with AddressSanitizer](bugs/reproductions-fail-with-sanitizers.md) did not recur. |
| A changed definition | A restore changed the result type of an upgraded view with `nullif` of mixed date types, and made a check of 0.2 with `COALESCE(t.*)` `NOT VALID`. A view with renamed columns and an unexpanded `*` can be read-only after `pg_dump` |
| An error or a wait | 23505 does not wait for escrow or speculative increments of the conflicting row. An `UPDATE` with a session call whose lock mode is mispredicted can wait needlessly, or get 40P01. An `UPDATE` that moves a row to another shard appears to check its unchanged foreign keys |
| An incomplete restore, with exit status 1 | An index whose expression violates a later check of a domain |
| A gap in the tests | The mutation `update_skips_an_undecided_insert` is [not detected](flaky-tests.md) |
