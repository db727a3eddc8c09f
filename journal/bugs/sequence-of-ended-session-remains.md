# The new sequence of an ended session left a row

**Found by:** reading the code, after [an earlier fix](state-of-dropped-relations-remains.md).

**Symptom:** A session that created and used a sequence, and disconnected before its commit, left the sequence's row forever.

**Cause:** Only a rollback removed such rows, and a disconnect aborts without one.

**Fix:** The session's destructor starts the same removal.

**Cost:** None.

**Tests:** `test_sequence_of_ended_session_leaves_no_row`.
