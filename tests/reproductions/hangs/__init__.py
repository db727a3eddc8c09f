"""No client or single fault crashes a node or stops a shard."""
