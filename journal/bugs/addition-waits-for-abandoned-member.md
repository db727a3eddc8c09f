# A shard with two members stayed unavailable after an abandonment during a move

**Found by:** an independent model run that tested the operator's tools.

**Symptom:** A move was adding a third member when the follower failed and was abandoned. The shard gave 40001 for 100
s, and got a new primary every 3 s.

**Cause:** An addition commits only once a majority of the old members has synced it, which took both. The primary and
the new member were a current majority, so no takeover was forced.

**Fix:** An abandoned member counts as informed. The rule keeps an uninformed member from voting without the new one,
and an abandoned one never votes.

**Cost:** None.

**Tests:** `LostMember.AdditionToTwoMembersCommitsAfterOneIsAbandoned`.
