# A byte order mark in the password file stopped the coordinator

**Found by:** an independent model run that tested the product's operation.

**Symptom:** The coordinator exited with "password must consist of one or more ASCII characters", although an editor
showed only those.

**Cause:** The mark was read as part of the first line.

**Fix:** `read_password_file` removes it.

**Cost:** None.

**Tests:** `test_password_file_with_byte_order_mark`.
