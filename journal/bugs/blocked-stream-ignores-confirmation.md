# A stream with blocked output did not save confirmations

**Found by:** an independent model run that tested change feeds.

**Symptom:** The slot kept its position for as long as a slow client read nothing, although the client confirmed.

**Cause:** Replies were read only between flushes.

**Fix:** The flush ends when a reply arrives or a save is due, and then continues.

**Cost:** None.

**Tests:** `test_blocked_stream_saves_confirmation`.
