# A function loses its SET of the session value

**Found by:** an independent model run that tested the clients.

**Symptom:** Below `SET LOCAL timezone`, a function with a `SET timezone` clause assigned the session's own zone. The local zone returned when the function ended.

**Cause:** The end of a function detected such an assignment by a change of the session's text.

**Fix:** Each `SET` without `LOCAL` records a number beside its value, which a rollback restores too.

**Cost:** A session keeps one more map entry for each setting that it has assigned.

**Tests:** `test_function_loses_session_setting`.
