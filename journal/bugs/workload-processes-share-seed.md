# Two pgbench processes chose the same order ids

**Found by:** a run of CI.

**Symptom:** `test_audit_is_exact_during_the_mix` failed once. Each of the client numbers 0 to 3 got 23505 on `orders_pkey` in
one of its two pgbench processes.

**Cause:** pgbench's default seed is the time in microseconds, and the processes start together. The seeds of that run were
not logged, so this cause is inferred from the errors and was not reproduced.

**Fix:** `workload/run` passes `--random-seed=rand`.

**Tests:** that test, which is unchanged. No test forces equal start times.
