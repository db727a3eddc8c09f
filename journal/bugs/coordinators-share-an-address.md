# Two coordinators registered the same address

**Found by:** an independent model run that tested node records and restores.

**Symptom:** With the default `--listen` on two machines, table locks and `setval` ignored the other
coordinator.

**Cause:** Each answered its own announcements in place of the other.

**Fix:** The controller rejects a new coordinator with the address of another connected node.

**Cost:** Such a coordinator exits until it gets a reachable address.

**Tests:** `test_default_listen_address_disables_table_locks` in tests/integration/recovery/test_outdated_node_records.py.
