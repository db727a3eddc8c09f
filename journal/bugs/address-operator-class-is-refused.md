# An index refused the operator class of the other address type

**Found by:** an independent model run that tested clients.

**Symptom:** `cidr_ops` on an `inet` column gave 42804, and so did `inet_ops` on a `cidr` column.

**Cause:** Only string types could use another type's class. In PostgreSQL, both classes are those of `inet`.

**Fix:** Each accepts both types.

**Cost:** None.

**Tests:** `test_address_types_share_operator_classes`.
