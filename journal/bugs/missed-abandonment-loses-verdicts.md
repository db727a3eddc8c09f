# New transactions had no verdict after an abandoned worker was removed

**Found by** an independent model run that tested the core.

**Symptom.** After `admin abandon` and `admin remove`, a coordinator's new transactions got NULL instead of `aborted`.

**Cause.** A coordinator learned from the abandoned worker's record that its id block was among the lost ones. If it was
cut off, the record had gone before it looked.

**Fix.** An abandonment skips 1,024 blocks, so a coordinator also replaces a block that is 512 below the cluster's newest.
That costs one request per 512 blocks.

**Test.** `IdBlocks.CoordinatorThatMissesAnAbandonmentReplacesItsBlock`.
