# Copies of two running workers lost later commits

**Found by:** an independent model run that tested the fixes for outdated directories.

**Symptom:** The controllers and one worker were down. The other two directories were copied, a row was committed, and
both workers restarted with the copies. The shard served without the row.

**Cause:** A copy was recognized only by a frame count below the last one that a controller had seen.

**Fix:** No copying program can set a file's creation time. Until it stops cleanly, a worker has an empty file that is named
after that time of its map file, so a copy of an open directory has a marker with the wrong name. The controller marks its
replicas as outdated. The mark ends with a catch-up, the original's return, an abandonment or the deletion of the marker.
It also ends if all replicas are such copies. That is how a crashed cluster moves to other disks, and a lone replica
could not be abandoned.

An inode number was rejected because some file systems change it between mounts, and the change time because `chown` does.

**Left open,** until [witnesses](../proof-of-current-replicas.md) reduced it to the death of all processes: an image that keeps the creation time, such as a block-level snapshot or a copy onto the existing files.
No fix is possible under REP-19. Take two runs that are equal until the images are taken, with the controllers and the
third worker down. In the first, all machines lose power at that moment. In the second, a row is committed, all machines
lose power, and the images are restored. Only the two workers wrote that commit, which REP-1 and REP-6 let them do, so all
disks are now equal bit for bit. REP-19 requires the shard to serve in the first run, so it serves in the second. The second run
loses two disks of one shard, which the assumptions of the promises exclude.

**Cost:** If two of three directories are copied after a crash, the shard refuses until one marker is deleted.

**Tests:** tests/integration/recovery/test_copied_directories.py.
