# Values, codecs and functions

## Problem

Every statement copies, encodes, decodes and prints values, so their cost is paid several times
per transaction. They must also behave exactly as in PostgreSQL, and two of their functions, the
distribution hash and the key encoding, can never change once data is stored.

Timings are from `ninja types_benchmark`: the range of three runs on an AMD EPYC with jemalloc,
while a load average of about 25 on 32 cores came from other work. The row has the shape of an
order: six integers, a 4-byte string and a 200-byte string.

## Representation

A `Value` has 24 bytes: a header and a 16-byte payload, which holds a uuid, an interval or a short
string inline. Longer strings are immutable and reference-counted.

| Copy of the row | ns |
|---|---|
| `Value` | 43 to 48 |
| `std::variant` with `std::string` | 78 to 79 |

The count is atomic because a plan's constants can be used by several event loops. A sole owner
releases without an atomic write. A non-atomic count was not measured.

A value knows its representation, not its SQL type. So int4 to int8 and varchar to text cost
nothing, and comparison, hashing and both codecs need no type list. `char(n)` has its own
representation, because its equality differs.

The first design overlooked that immutable strings make `string_agg` quadratic. The block now has
a capacity, and a sole owner appends in place.

## Numeric

A numeric is an integer coefficient and a scale. If the coefficient fits int64, arithmetic is done
in 128 bits: an addition takes 5 to 6 ns, against 16 to 20 ns for the GMP addition alone, without
any conversion. Division always uses GMP (225 to 385 ns), because PostgreSQL's result has at least
16 significant digits and often exceeds int64. `ln`, `exp` and `power` use MPFR with 40 guard
digits and PostgreSQL's rules for the result scale, instead of our own series.

## Codecs

The row codec puts a tag before each value. The alternative, a table of offsets, gives constant
time per column but costs bytes in every row and needs the schema. It was not built, because
skipping is already cheap:

| Operation | ns |
|---|---|
| Encode the row (237 bytes, of which 204 are text) | 115 to 139 |
| Decode 8 columns | 140 to 152 |
| Decode columns 1 and 4 | 27 to 28 |
| Encode a key of two integers | 17 to 22 |
| Route an integer | 3 |
| Print a timestamptz in UTC | 98 to 136 |
| Print a timestamptz in America/Chicago | 152 to 212 |
| Parse a timestamptz | 592 to 690 |

Keys cannot be decoded, because 1.0 and 1.00 must have the same key. Rows therefore repeat their
key columns. Integer keys have a variable length that does not depend on the column's width, so a
comparison of an int4 column with an int8 value needs only a range check.

## Regular expressions

Compiled patterns are cached in the statement's context, which avoids global state, but every
statement compiles its patterns again. That was assumed to be cheap, and was not: translating `\w`
to Unicode classes made `^\w+@\w+$` take 1.5 to 1.9 ms to compile and match, against 5 to 7 µs
for `^[a-z]+@[a-z]+$`. ASCII text now gets ASCII classes, which takes 6.5 to 7.7 µs. Text that is
not ASCII still pays the full cost once per statement.

## Comparison with PostgreSQL

`record_cases.py` draws calls from PostgreSQL's own catalog of overloads, and the test compares
result types, text and SQLSTATEs. The runs found:

- `15-Sept-1918T01:51` was accepted, and PostgreSQL refuses it.
- `date(text)` and the interval format `P0001-02-03T04:05:06` were missing.
- Float variances differ in the last digit when partial states are combined. That is inherent, so
  the test gives float aggregates one partial state, and a separate test covers combining.

The last run had 194,000 cases, 35,370 of them errors, after skipping the overloads that the manual
lists as different. Eight differed, and in each we give an error: seven are overflows at the ends of
the timestamp range (in four, PostgreSQL 15 returns a difference with the wrong sign), and one is
the interval `_1`.

With one character of a literal corrupted (`--mutate`), date and interval input differs more often:
PostgreSQL skips stray punctuation and reads `P1T` or `GMT+0100` as POSIX time zones, the latter
100 hours from UTC. We refuse those inputs instead of reproducing that.
