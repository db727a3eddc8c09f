# Suspending a machine extended its leases

**Found by:** a reading of the code.

**Symptom:** Not reproduced: a resumed primary could have served stale reads for the rest of its lease.

**Cause:** `CLOCK_MONOTONIC` stops during a suspension.

**Fix:** Event loops use `CLOCK_BOOTTIME`. A hypervisor that hides a pause from its guest stops every clock;
only a round trip per read could cover that.

**Cost:** None.

**Tests:** `MonotonicClock.IncludesSuspensions` runs in a time namespace whose two clocks differ.
