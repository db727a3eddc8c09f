# Coordinators with the default address do not reach each other

**Found by:** an independent model run that tested commits, replication and recovery under faults.

**How it showed:** Coordinators on two machines started without `--listen`, and served clients. `LOCK TABLE` ignored
the readers of the other one, and `nextval` there continued its old range after `setval`.

**Cause:** The controller registers both as 127.0.0.1:7410. Announcements and invalidations name no recipient, so each
coordinator acknowledges its own request on behalf of the other.

**Fix:** A node with a loopback address refuses to start unless all controllers have one. The controller also
[rejects a duplicate address](coordinators-share-an-address.md).

**Cost:** A node with remote controllers needs `--listen`.

**Test:** `test_default_listen_address_disables_table_locks` in
tests/integration/recovery/test_outdated_node_records.py.
