CREATE TABLE t (a bigint PRIMARY KEY, b int, c varchar(3), d timestamptz, e numeric(4,1))
PREPARE insert_row AS INSERT INTO t VALUES ($1, $2, $3, $4, $5)
> parameters 20 23 1043 1184 1700
EXECUTE insert_row(1, '2', 'abc', '2020-01-01', 1.26)
> count 1
EXECUTE insert_row(2.4, NULL, 5, NULL, '3')
> count 1
EXECUTE insert_row(3, 1, 'long', NULL, NULL)
> ERROR 22001
EXECUTE insert_row(3, true, NULL, NULL, NULL)
> ERROR 42804
EXECUTE insert_row(3)
> ERROR 42601
PREPARE get_row AS SELECT * FROM t WHERE a = $1
> parameters 20
EXECUTE get_row(1)
> a:20|b:23|c:1043|d:1184|e:1700
> 1|2|abc|2020-01-01 00:00:00+00|1.3
EXECUTE get_row(NULL)
> a:20|b:23|c:1043|d:1184|e:1700
EXECUTE get_row((SELECT 1))
> ERROR 0A000
PREPARE get_by_numeric (numeric) AS SELECT a FROM t WHERE a = $1
> parameters 1700
EXECUTE get_by_numeric(2.0)
> a:20
> 2
EXECUTE get_by_numeric(1.5)
> a:20
PREPARE get_page AS SELECT a FROM t WHERE c <> $3 ORDER BY a LIMIT $1 OFFSET $2
> parameters 20 20 25
EXECUTE get_page(1, 1, 'x')
> a:20
> 2
PREPARE get_list AS SELECT a FROM t WHERE a IN ($1, $2) AND $3 BETWEEN a AND b
> parameters 20 20 20
EXECUTE get_list(1, 2, 2)
> a:20
> 1
PREPARE add_amount (smallint) AS UPDATE t SET b = b + $2, e = e * $3 WHERE a = $1 RETURNING b, e, $4
> parameters 21 23 1700 25
EXECUTE add_amount(1, 10, 2, 'x')
> b:23|e:1700|?column?:25
> 12|2.6|x
PREPARE insert_selected AS INSERT INTO t (a, d) SELECT $1, $2
> parameters 20 1184
PREPARE insert_series AS INSERT INTO t SELECT n FROM generate_series(1, $1) AS n
> parameters 23
PREPARE cast_and_bare AS SELECT $1::int, $1, $2, $3::varchar(2), coalesce($4, 1.5), CASE WHEN $5 THEN $6 ELSE 1 END
> parameters 23 25 1043 1700 16 23
PREPARE in_subquery AS SELECT $1 IN (SELECT a FROM t), (SELECT $2), upper($3), now() - $4::interval
> parameters 20 25 25 1186
PREPARE in_rows AS SELECT a FROM t WHERE (a, c) > ($1, $2)
> parameters 20 25
PREPARE typed_first AS SELECT a FROM t WHERE a = $1 OR $1 IS NULL
> parameters 20
PREPARE untyped_first AS SELECT a FROM t WHERE $1 IS NULL OR a = $1
> ERROR 42P08
PREPARE never_typed AS SELECT $1 IS NULL
> ERROR 42P18
PREPARE gap AS SELECT $2
> ERROR 42P18
PREPARE conflict AS INSERT INTO t VALUES ($1, $1)
> ERROR 42P08
PREPARE output_conflict AS SELECT $1 FROM t WHERE a = $1
> ERROR 42P08
PREPARE ambiguous AS SELECT $1 + $2
> ERROR 42725
PREPARE modifier_ignored (varchar(1)) AS SELECT $1
> parameters 1043
EXECUTE modifier_ignored('abc')
> ?column?:1043
> abc
