# Pipelined writes shared one statement_timeout

**Found by:** an independent model run that tested clients and connectors.

**How it showed:** 64 quick `INSERT`s gave 57014. They also shared `statement_timestamp()`.

**Cause:** A group is one statement for the session, and only groups of reads were excluded under a timeout.

**Fix:** No group forms under a `statement_timeout`, or with an `INSERT` that calls `statement_timestamp()`.

**Cost:** With that setting, each pipelined write takes its own round trip.

**Tests:** `test_grouped_inserts_share_statement_timeout`.
