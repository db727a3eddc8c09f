# A revalidation got a deadlock that PostgreSQL cannot give

**Found by:** `test_increment_is_a_mutex` on an overloaded machine (K33).

**Symptom:** A and B increment a row speculatively. A updates a second row, and B queues for it. A's next read revalidates its increment, waits for B, and got 40P01.

**Cause:** The detector chose the victim by rank alone, and a revalidation cannot be repeated.

**Fix:** It prefers a member that a revalidation waits for, if its waiting statement can run again. That member undoes the statement, revalidates too, which lets A pass, and repeats it.

**Still open:** A cycle through a lock of B's completed statements. Ending it needs an undo mark and the saved result of every write in a window.

**Tests:** `test_waiter_for_later_row_does_not_deadlock_with_revalidation`, `Speculation.WritesThatBlockARevalidationRevalidateToo`.
`RevalidationIsTheOnlyVictimOfItsDeadlocks` asserted the error for this schedule, and now has the cycle that remains.
