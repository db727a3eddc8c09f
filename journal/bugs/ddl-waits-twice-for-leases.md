# DDL waited twice for the leases of an unreachable coordinator

**Found by:** an independent model run that compared 0.7 with 0.6.

**Symptom:** Beside an unreachable coordinator, `CREATE TABLE` took over twice as long as in 0.6, and DDL held its locks for up to 3 s more.

**Cause:** The wait of 1 s for the leases began after the announcement had timed out, although no lease is renewed once the announcement is stored. The acknowledgement then waited for the same leases again.

**Fix:** The wait starts when the announcement is stored, and the calls to the loops run within it. After such a wait, the commit needs no second one.
The absence of the `"$user"` schema had a lifetime of its own, which only the second wait covered. For a view, type or sequence, it now expires with the lease.

One run of each case, with a paused coordinator, in seconds:

| Statement | The map has the coordinator as | 0.6 | 0.7 | Now |
|---|---|---|---|---|
| `CREATE TABLE` | dead | 1.0 | 2.2 | 1.0 |
| `CREATE TABLE` | alive at first | 1.0 | 4.0 | 2.0 |
| `ADD COLUMN` of a `serial`, with its stall of writers | dead | 1.2 (0.1) | 2.5 (1.2) | 2.5 (1.3) |
| `ADD COLUMN` of an `int`, with its stall of writers | dead | 1.2 (0.0) | 1.2 (0.0) | 1.2 (0.0) |

The reported stall of 4.1 s did not appear in these runs.

**What remains:** DDL that also adds a name holds its table locks for that one wait, because [the commit must follow the expiry](committed-definition-is-ignored.md).
The invalidation after the commit waits for up to 1 s for a loop that counts as alive.

**Cost:** none.

**Tests:** `DefinitionLease.DdlWaitsForOneLeaseOfAPausedCoordinator`, `DefinitionLease.UserSchemaShadowsAViewOnACoordinatorThatIsCutOff`.
