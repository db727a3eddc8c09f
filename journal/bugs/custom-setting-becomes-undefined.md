# A custom setting became undefined again

**Found by:** an independent model run that tested clients and connectors.

**How it showed:** After `SET LOCAL shop.tenant` and `COMMIT`, `current_setting` gave 42704 instead of an empty string.

**Cause:** Restoring earlier values also restored the set of names.

**Fix:** A commit, a rollback, `RESET ALL` and `DISCARD ALL` keep the names.

**Cost:** The limit of 1,000 custom names applies to the whole life of a session.

**Tests:** tests/sql/cases/setting_call_order.sql and `test_custom_setting_undefined_after_transaction`.
