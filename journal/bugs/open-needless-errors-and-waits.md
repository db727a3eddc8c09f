# Needless errors and waits of transactions that stay open

**Found by:** the list of known bugs. None of them loses data or gives a wrong answer.

| Bug | What was tried | Expected failure |
|---|---|---|
| 55006 if a function renames a column or alters a domain of its caller's table | The check was removed. Two queries then succeeded, but two updates and an insert with a trigger got 40001, because the running plan has the table's old version. A retry would repeat that forever, so the check stays | `test_function_renames_column_of_running_query`, `test_function_alters_domain_of_running_query` |
| B79: two open transactions run `CREATE INDEX` on one table | The command took `SHARE`, and did not lock the catalog entry first. The second still waited for the first, and its commit then removed the first index from the catalog. Both replace the table's one entry and version, so a fix changes the catalog's format | `test_two_open_transactions_create_indexes` |
| B45: a join with `NOWAIT` waits for a commit in doubt | The snapshot gave 55P03 after its limited wait. The test passed, but a join of an unlocked row on the same shard then got 55P03 too, which is a wrong verdict. That commit can have been acknowledged, so the snapshot must wait or fail | `test_nowait_join_waits_for_row_in_doubt` |

## Not reproduced

All runs used a development build on four shared cores.

- **B78,** deadlocks beside swaps of sequence names: three inserting sessions for 15 s, beside 454 swaps, and beside 270 with 0.6. There was no error.
- **B42 and B43,** stalls: two runs of 70 s with DDL, `VACUUM`, row locks, foreign keys and 460 calls of `tessera_move_shard`, the second with kills and pauses of workers. The slowest of 3,074 DDL statements took 0.6 s,
  and the slowest of 16,618 transactions on a contended row 0.3 s. `VACUUM` took up to 4.9 s, and 6.6 s with the faults, for a reason that was not traced.
- **B81:** none of the 6,874 `SERIALIZABLE` updates of those runs got "lost its primary". 6,183 writes with foreign keys beside 11 partitions of 4 s got no "could not enforce foreign key".
