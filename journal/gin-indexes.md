# GIN indexes and text search

## Problem

Of 30 surveyed applications, 13 create a GIN index and 5 use text search. Index entries here are versioned rows, so
PostgreSQL's posting tree, which all writers of one word update, would make unrelated rows conflict.

## Format

| Option | Writers | Build | Verdict |
|---|---|---|---|
| One list for each token | Conflict on every common word | Fast | Rejected without a measurement |
| One entry for each token and row | Independent | A million titles are about 27 million entries, on three replicas | Used for writes |
| Immutable lists from the build, beside those entries | Independent | One entry for each token and shard | Used for builds |

Every scan evaluates its whole filter, so an index only has to name a superset of the rows. That one decision gave:

- Lists that nobody updates. A row that loses a token stays in its list until `REINDEX`, which costs a wasted
  fetch. The waste is bounded by the size of the build, and a table that is indexed while empty has none.
- A concurrent build without row locks. Writers add what a row gains after the snapshot. A list's key has a hash
  of its content, so a repeated request cannot replace a longer list with a shorter one.
- Truncated and hashed tokens. `jsonb_ops` stores the hashes of `jsonb_path_ops` and the top-level keys, which
  is more selective than PostgreSQL's separate keys and values.
- A search that skips tokens. It reads the rarest first, as learned on the earlier shards of the request, and stops
  when a further one costs more than the rows it can exclude.
- No plan format for searches. A worker derives the tokens from the scan's filter, with the actual parameters.

`tessera_check_indexes` therefore tests that each implied posting is stored, and not the reverse.

## Measurements

`bench/run sql/text_search`, -O2 without the profile, 2,048 shards and 3 replicas, with both servers on the same 4
cores of a busy machine, and PostgreSQL without parallel workers. Times are milliseconds, as wall time and CPU time.
Tessera's CPU time is that of all nodes, including their idle work. Builds, scans and inserts of a million rows are
single runs; the rest are medians of three.

| | 10,000 rows: PostgreSQL | Tessera | A million: PostgreSQL | Tessera |
|---|---|---|---|---|
| `to_tsvector` of all rows | 126 | 61 / 192 | 9,436 | 1,987 / 6,380 |
| `word_similarity` of all rows | 43 | 19 / 127 | 3,202 | 577 / 1,224 |
| Build, array | 49 | 89 / 354 | 3,532 | 2,725 / 8,009 |
| Build, jsonb | 37 | 105 / 269 | 3,080 | 1,042 / 3,702 |
| Build, trigram | 64 | 256 / 581 | 8,520 | 6,010 / 19,725 |
| Build, tsvector | 110 | 163 / 413 | 10,232 | 7,781 / 11,976 |
| Insert 10,000 rows, four indexes | 432 | 562 / 2,282 | 314 | 324 / 2,486 |
| Rare tag | 0.18 | 1.0 / 2.6 | 0.25 | 0.53 / 1.4 |
| Two tags | 0.17 | 0.95 / 2.1 | 0.62 | 3.6 / 11 |
| Common tag | 0.40 | 2.2 / 3.9 | 31 | 11 / 38 |
| jsonb `@>` | 0.31 | 0.96 / 2.6 | 6.0 | 4.5 / 9.4 |
| `ILIKE` | 0.23 | 1.5 / 3.2 | 1.7 | 8.2 / 19 |
| `%` | 3.3 | 9.1 / 17 | 216 | 204 / 366 |
| Two words | 0.31 | 1.3 / 3.1 | 4.3 | 18 / 26 |
| Rare prefix | 0.23 | 1.5 / 3.4 | 0.81 | 12 / 24 |
| Ten best by rank | 0.53 | 2.2 / 5.0 | 23 | 21 / 35 |

The searches of a million rows are warm. The first 50 of each kind after the build took 18 to 65 ms (`%`: 204), while
the workers filled their caches and key directories.

Selective searches miss the goal of three times PostgreSQL's CPU. A token that most shards have costs 2,048 seeks,
and the profile is that of the row cache's lookups. The key directory removes the seeks for a rare token (57 ms
cold, 0.53 ms warm). That of the `tsvector` index was still being built after 500 searches. A directory of tokens
instead of entries, or lists for all shards of an event loop, is the next step.

## Planning

`FROM documents, to_tsquery($1) AS query`, the form in PostgreSQL's manual, was a nested loop over all gathered rows.
A FROM item with one known row is now substituted.

There are no statistics of elements. With the assumed 1%, `ORDER BY id LIMIT 10` chose the ordered scan, which reads the
whole table for a rare word. With a `LIMIT`, the planner now evaluates the condition on the column's sampled values,
and assumes 0.1% if none passes.

## Equal results

The parser, the ranks and the headlines were compared with PostgreSQL 15 on 300,000 generated texts, 70,000
paragraphs of English documentation, and 270,000 translated messages in 40 languages, with no difference left.
Three behaviors showed only in these comparisons:

- `ts_rank` keeps one of `a` and `a:*`, by the order in which an unstable sort leaves them. That sort is reproduced.
- A headline's repeated tokens, one for each operand that a word matches, count as words but are never shown.
- A lexeme can have 2,047 bytes, one more than first assumed.

Of the 129,023 code points below U+20000, 146 split words differently: unassigned ones, and the marks of
Unicode 15.
