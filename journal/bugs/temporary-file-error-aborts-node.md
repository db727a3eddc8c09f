# EIO on a temporary file aborted a worker

**Found by:** an independent model run that tested power losses and disk errors.

**How it showed:** A worker aborted with a failed check, and a coordinator closed the connection.

**Cause:** The file system reports EIO as `CorruptionError`, and `DiskSpillFile` caught only `std::system_error`. No
other code catches that type alone.

**Fix:** The statement fails with 58030.

**Cost:** None.

**Tests:** `test_spill_io_error_aborts_worker`.
