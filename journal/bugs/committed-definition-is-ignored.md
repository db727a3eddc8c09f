# A coordinator used an old function, type or privilege after the commit of its change

**Found by:** an independent model run that tested the core.

**Symptom:** The committing coordinator was killed, or the link between two coordinators was cut. For up to 1 s, the other one saw the transaction's rows and table definitions, but ran the old
body of a function or trigger, missed a domain's check, an enum label or a `REVOKE`, or wrote to a shadowed table. Rows of the old trigger stayed stored.

**Cause:** Only the acknowledgement waited for cached entries to expire. A read or a status lookup reveals the commit earlier.

**Fix:** The transaction announces such changes before its commit, and a loop that has the announcement reads those entries from the catalog. If a loop does not answer, the commit waits for 1 s.
That loop cannot refill its cache meanwhile: entries expire with a lease, which it renews only if the catalog has no stored announcement (`definition_lease.h`).

Publications are exempt, because nothing reads them from the cache.

**Cost:** Such a commit, `CREATE TABLE` included, has two more writes on shard 0 and a round to all coordinator loops. The median `CREATE TABLE` took 3.0 to 3.4 ms instead of 2.3 to 2.4 in three runs of a development build, before the deletion of the announcement became part of the commit. Beside an unreachable coordinator, it holds its locks for up to 3 s more.
A loop reads the announcements twice a second while it uses such entries, and does not cache them during a commit of DDL.

**Tests:** `TableLock.CommittedDefinitionAppliesOnACoordinatorThatIsCutOff`, `TableLock.CommittedDefinitionAppliesWithoutItsWithdrawal`.
