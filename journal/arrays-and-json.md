# Arrays, JSON, enums and records

The constraint: `Value` stays 24 bytes, `DataType` 8, and no existing type gets slower. Timings are
from `bench/run sql/arrays_and_json` on a machine with a load average of 50 to 100, so only large ratios
mean anything.

## Types that are not built in

Output, casts and `to_json` run on workers and get only a `TypeId`, but an enum needs its labels and a
record its field names.

| Option | Verdict |
|---|---|
| A pointer to a definition in `DataType` | Doubles it, and every function that takes a `TypeId` changes. Not built. |
| The label inside each enum value | `RENAME VALUE` would rewrite tables and indexes. Not built. |
| `TypeId` as a handle into a process-wide table of interned definitions | Chosen. Plans and descriptors carry the definition, so a changed enum is a new table version and the stale-plan check covers it. |

The price is that definitions are never freed (limit: 1 GiB), and that field names belong to the type.
That first gave a wrong answer: `row_to_json` of a `UNION` of records used the first branch's names.
Mixed records now have no names and are refused.

An enum value is an integer position, 2^48 apart when appended. Placing a new label near one
neighbor instead of in the middle would allow about 200 insertions before one label but only 13 in a
chain; the midpoint allows 48 in any pattern.

Two mistakes that the comparison with PostgreSQL or a review found: parameters were decoded at Bind with the
labels of the old plan (they are now decoded with each plan), and a stored `DEFAULT 'a'` could not follow
a rename (stored literals now have a cast, so renaming is syntactic).

## Arrays

An array is one byte string of row-encoded elements with an offset for every 16th, so storing it is a
copy, and a subscript skips at most 15 elements. A vector of `Value`s would need 24 bytes for each element
and a decode of every array that is read. A record is the same thing.

`x = ANY (array)` could have become `x IN (SELECT unnest(...))`, which prunes already, but a subquery
makes the snapshot involve all workers. Constants and constructors become IN lists. A parameter is a
restriction of its own, and the filter sorts it once for each execution.

## Aggregates with ORDER BY

The binder rewrites them, the JSON aggregates and `WITHIN GROUP` to a scalar call over
`array_agg(ROW(...))`. No operator changed, and workers collect in parallel. It does not spill, and the sort
of one group does not yield. Sorting by an 8-byte key prefix first moved `percentile_cont` from 4.2 to
2.4 times PostgreSQL's time; the rest is building and decoding one record for each row.

## JSON

Boost.JSON's event parser is used because it passes on the text of each number and Boost was a
dependency already.

Comparing `jsonb` by building both key encodings avoided writing the order twice, and was a wrong
guess: the sort took 60 times PostgreSQL's time. A direct comparison gave 4.5 times, and a property test
keeps the two orders equal. Reading offsets by width instead of byte by byte gained nothing measurable.

Caching the parsed template took `to_char` from 2.4 to 0.9 times PostgreSQL's time (together with
formatting numbers without a format string).

## A whole row on the nullable side of a join

`json_agg(c)` over a `LEFT JOIN` must give `[null]`, and `ROW(c.*)` gives an object of nulls. A table has a
NOT NULL column or its row identity to tell. A subquery has neither, and its columns are numbered
before the select list is bound. Adding a marker column to every subquery would slow all queries, so
the statement is bound a second time, with markers, only if it needs one.

## Testing

`tests/sql/test_random_expressions.py` takes signatures from PostgreSQL's own catalog. Its first run of 30,000
expressions found 348 differences, mostly a missing array-of-arrays type for `regexp_matches` and `inet`
arithmetic. Two were PostgreSQL's quirks and are excluded: `width_bucket` with `timetz` thresholds, and
`to_date` without a year accepting 31 November.
