# An INSERT beside repeated swaps of sequence names gets 40P01

**Found by:** an independent model run that tested statements beside renames.

**Symptom:** Three sessions insert rows with a `nextval` default while another repeatedly swaps the names of two sequences. They
get 48 to 114 deadlocks in 3 s, against 0 to 7 before the fix of [table swaps](update-beside-table-swap-fails.md). PostgreSQL has none.

**Cause:** That fix releases a relation that has lost its name during the wait, but a default still needs its sequence. The call
locked the name's new sequence, and the replanned statement held that lock while it waited for its own, against the next swap.

**Fix:** `lock_resolved_relations` keeps the lock of a sequence function. The statement is also
[planned again](nextval-follows-name-after-rename.md) before it locks the other sequence.

**Open:** The same load still gives 0 to 8 deadlocks in 3 s. The likely cause is a swap that commits before the statement's first call.

**Tests:** `test_waiter_keeps_renamed_sequence` and `test_insert_beside_sequence_swap_deadlocks`
in tests/integration/schema_changes/test_concurrent_renames.py.
