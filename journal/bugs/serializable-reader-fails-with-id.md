# A SERIALIZABLE reader failed after txid_current()

**Found by:** an independent model run that checked client histories under faults, and another that tested the
transaction core.

**How it showed:** A read-only transaction got 40001 at `COMMIT`, so a report through `run_exactly_once` never committed
on a busy table.

**Cause:** Every transaction with an id had its reads validated.

**Fix:** Only a transaction that has sent a program that locks or writes rows is validated. Any other is serialized at
its snapshot, whatever table or advisory locks it holds.

**Cost:** None.

**Tests:** `test_serializable_read_only_fails_after_txid_current`, `test_serializable_reader_fails_after_xact_id`.
