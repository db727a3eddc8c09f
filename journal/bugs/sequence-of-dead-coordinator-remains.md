# The state of an uncommitted sequence outlived its coordinator

**Found by:** the list of known bugs (B64).

**Symptom:** A transaction created and used a sequence. If its coordinator died, or its commit had an unknown outcome and aborted, the state row stayed for good.

**Cause:** `nextval` writes that row in a separate transaction, and only the session knew that its sequence was uncommitted.

**Fix:** Before the first use, the session stores a record with its transaction and process in the catalog, and deletes it after the transaction. A coordinator that starts, or sees another one removed,
takes over the records of ended processes. It deletes a state only if the transaction has aborted and the catalog lacks the sequence.

After any abandonment, or once the status has expired, it deletes only the record. A repair can need the sequence, and a wrongly deleted state would repeat values.

**Cost:** Two writes on shard 0 for each sequence that is used in the transaction that defines it. The records are a new kind of row in an existing table.

**Tests:** `UncommittedSequence.*`, `test_sequence_of_dead_coordinator_leaves_no_row`.
