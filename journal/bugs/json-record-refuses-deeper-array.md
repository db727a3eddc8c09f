# `json_to_record` refused an unevenly nested array

**Found by:** The list of suspicions in [known-bugs.md](../known-bugs.md).

**Symptom:** `[[1], [[2]]]` as `text[]` gave 2202E instead of `{{1},{[2]}}`.

**Cause:** Each subarray determined its own dimensions.

**Fix:** The first element determines them for the whole array.

**Tests:** `test_json_record_refuses_deeper_array`.
