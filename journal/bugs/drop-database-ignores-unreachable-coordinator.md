# DROP DATABASE dropped a database that a paused coordinator's session used

**Found by:** an independent model run that tested the core.

**Symptom:** The command succeeded without `FORCE`, instead of giving 55006.

**Cause:** A coordinator that did not answer, or was marked as dead, counted as having no sessions.

**Fix:** `DROP DATABASE` without `FORCE` and `ALTER DATABASE RENAME` give 55006 unless every coordinator has answered or has certainly exited.

**Cost:** They fail after 5 s while a coordinator is unreachable.

**Tests:** `UnreachableCoordinator.KeepsItsDatabaseFromBeingDropped`.
