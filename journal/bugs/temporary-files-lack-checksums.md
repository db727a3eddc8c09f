# A flipped bit in a temporary file gave wrong rows

**Found by:** an independent model run that tested power losses and disk errors.

**How it showed:** A cursor returned a value that nobody had written, and `INSERT ... SELECT ... ORDER BY` committed it.

**Cause:** Spooled rows had no checksum, and the hash of other spilled blocks was never compared.

**Fix:** All reads go through `read_block`, which compares the hash and gives XX001.

**Cost:** One XXH3 pass over each spilled byte in each direction, and 16 bytes of memory for each block.

**Tests:** `test_corrupt_spill_file_gives_wrong_rows`.
