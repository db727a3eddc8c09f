# ON CONFLICT

## Problem

An upsert must see the newest version of a key, whatever the snapshot is, and `DO NOTHING` must
neither wait for a transaction that has only locked the row nor keep a lock on it.

## Decision

The worker's insert operator asks one question per row, `find_conflicting_row`. Row locks are on
keys, including absent ones, so PostgreSQL's speculative insertion and its retry loop are
unnecessary: under the key's lock the answer is final. The alternative, a coordinator that inserts
and then updates the rejected rows, needs a second round trip and loses the one-request commit. It
was not built.

- `DO NOTHING` locks first and releases the lock on a conflict. Reading first would cost every
  successful insertion two reads. It reads first only if another transaction holds the lock without
  a write.
- "Affected twice" (21000) is a buffered write with the statement's command id, so it needs no set.
- A large `INSERT` pipelines its chunks, and a worker interleaves them, so a later duplicate could
  win. With `ON CONFLICT`, one chunk is in flight at a time.
