# A move never ends after an abandonment

**Found by:** an independent model run that tested the operator's tools.

**How it showed:** Two of a shard's three workers were abandoned during a move, or a target of their replacement was
down for 12 s. The move stayed in `transferring` or `rolling back`. `admin wait` and `admin remove` did not return, and
the abandoned workers stayed in the placement.

**Cause:** `can_serve_alone` needs a majority of the old or new replicas, including the abandoned ones. A shard with an
active move gets no replacement.

**Fix:** Open.

**Test:** `test_move_blocks_replacement_after_abandon` in tests/reproductions/lost_data/test_operator_runbooks.py.
