# Six reproductions failed in a sanitizer build

**Found by:** a run of all reproductions with AddressSanitizer and UBSan.

| Test | In further runs | Cause |
|---|---|---|
| `test_coordinator_survives_idle_connections` | Fails | UBSan's check of a virtual call needs a pipe. With no descriptor left, `pipe2` gives EMFILE, and UBSan reports an invalid object. |
| `test_large_bind_and_parsing_obey_statement_timeout` | Fails | By reading: the computation is never detached, so the loop's timer cannot run. |
| `test_backup_fails_for_padded_numbers`, `test_pg_dump_loads_into_tessera[padded_numbers]` | Mostly fail | The set-up's aggregate stalls the coordinator's loop for 4.2 s, and a worker closes its connection. In the normal build, other sessions waited less than 10 ms. |
| `test_pg_dump_loads_into_tessera[enlarged_row]` | Passed 7 times, twice on one core | Unknown |
| `test_copy_fails_beside_view_replacement` | Passed 7 times, twice on one core | Unknown. Replacing the view earlier in the `COPY` also works. |

Sanitizer builds [never detach a computation](../../src/runtime/loop_thread.cpp), so the three tests that need that are now skipped with them, like `ComputationTest`. With the sanitizer build of 0.6, they
still failed, and `test_coordinator_survives_idle_connections` passed in its one run.

**Symptom:** The measurements found one stall that the normal build has too: 0.35 s while `pg_dump` read a row of 33 MB.

**Cause:** `COPY TO` escaped a large row on the event loop.

**Fix:** It does so in a computation. The loop still copies the line to the connection's buffer. For a line of
210 MB on an overloaded machine, the stall fell from 0.8 and 1.2 s to 0.2 and 0.5 s. Three later runs, with no further change to that copy, gave 0.05 to 0.1 s.

**Tests:** `test_large_copy_row_stalls_other_sessions`.
