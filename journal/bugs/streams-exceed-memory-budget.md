# Many streams that caught up exceeded the memory budget

**Found by:** a model run that built change feeds, by reading.

**Symptom:** With 100 streams, a backlog of 10 MB and `--memory-mib=256`, the coordinator reached 261 MiB and a worker 253 MiB.

**Cause:** A batch was charged only after it had arrived. Each session's output buffer also grew to the size of a batch, and kept
that capacity.

**Fix:** A stream reserves memory before each request, and asks for less while streams would take over half of the pool. It
flushes whenever its output is full. The same test now reaches 125 and 95 MiB.

**Cost:** Streams read smaller batches while memory is short.

**Tests:** `test_many_streams_catch_up_within_budget`.
