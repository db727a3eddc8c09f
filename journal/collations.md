# Linguistic collations

## Problem

Values, stored keys, merges and spills all compare by bytes. A locale's order changes with the version of ICU or of the C library, and the nodes of a
cluster are upgraded one at a time. In PostgreSQL, such an upgrade can corrupt an index.

## Options

| Option | Result |
|---|---|
| Store sort keys in indexes, with the library's version | Ordered reads stay fast, but every node needs the same version, and an upgrade stops writes to the table until a rebuild. Not built. |
| Pass a collator to every comparison in the executor | It touches each operator and the paths of all other queries. Not built. |
| Let the binder replace the ordering operations | Chosen. Equality is that of bytes, so joins, groups, unique keys and distribution need no change. |

A sort key ends with its text, which breaks ties as PostgreSQL does, and lets `min` and `max` run on keys. A key that passes between nodes carries the
coordinator's version of the collator, which the worker checks. That check has no test, because it needs two versions of a library.

`en_US.UTF-8` uses the C library and not ICU, because the two orders differ: ICU puts `_c` before `10`, and glibc after `apfel`. A collation's number
encodes its locale, so it needs no catalog entry. That rules out `CREATE COLLATION` for now.

## Cost

Server CPU time in ms for 200,000 MD5 strings, in single runs of a development build on a loaded machine:

| Query | Tessera | PostgreSQL |
|---|---|---|
| First 10 by bytes | 50 | 70 |
| First 10 by ICU; by glibc | 420; 290 | 60; 40 |
| Full sort by ICU; by glibc | 440; 810 | 250; 670 |
| `<` by ICU; by glibc | 100; 290 | 70; 60 |

A top-N sort computes every key, where PostgreSQL compares only the first characters. An index serves no linguistic order.
