# A hosts file could not replace the flags of `start-nodes`

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** A node whose line had `--name` or `--data-dir` exited with "At Most 1 required but received 2".

**Cause:** The script passed both its default and the line's flag.

**Fix:** It omits a default that the line replaces.

**Tests:** `test_flags_replace_the_defaults` in tests/integration/deployment/test_start_nodes.py.
