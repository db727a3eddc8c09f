# Cursors could use up a coordinator's descriptors

**Found by:** measuring [the time of many cursors](open-cursors-take-quadratic-time.md).

**Symptom:** One session of any role opened cursors until the coordinator had no descriptor for logins, workers or other temporary files.

**Cause:** Each cursor that spills has its own file, which stayed open, because it has no name.

**Fix:** Temporary files keep at most a sixteenth of the limit. A further one keeps its name, and is opened for each read or write. One file
for all cursors of a session was rejected, because a long-lived cursor would retain the space of all others.

**Cost:** Two more system calls for each such operation. After a crash, those files remain until the node starts again.

**Tests:** `test_spilled_cursors_leave_descriptors`.
