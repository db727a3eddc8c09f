-- Literals, column names and types.
SELECT 1, 2147483648, -2147483648, 9223372036854775808, 1.50, 1e3, 'a', NULL, true
> ?column?:23|?column?:20|?column?:23|?column?:1700|?column?:1700|?column?:1700|?column?:25|?column?:25|?column?:16
> 1|2147483648|-2147483648|9223372036854775808|1.50|1000|a|null|t
SELECT 1::bigint, '1'::int + 1, CAST(1.5 AS int), 'abcd'::varchar(2), 1.255::numeric(4,2), 'a'::char(3) || 'b'
> int8:20|?column?:23|int4:23|varchar:1043|numeric:1700|?column?:25
> 1|2|2|ab|1.26|ab
SELECT abs(-1)::text, CASE WHEN true THEN 1 END, CASE WHEN false THEN 1 ELSE abs(2) END, (SELECT 1 AS x), EXISTS (SELECT)
> abs:25|case:23|abs:23|x:23|exists:16
> 1|1|2|1|t
SELECT coalesce(NULL, 1, 2.5), nullif(1, 1), nullif(1, 2.2), greatest(1, NULL, 3::bigint), least('b', 'a')
> coalesce:1700|nullif:23|nullif:1700|greatest:20|least:25
> 1|null|1|3|a
SELECT date('2024-02-29 10:00'::timestamp), int8(4), text(5), date '2024-01-31' + interval '1' month
> date:1082|int8:20|text:25|?column?:1114
> 2024-02-29|4|5|2024-02-29 00:00:00
SELECT current_timestamp = now() AS a, current_date = now()::date AS b, localtimestamp(0) IS NOT NULL AS c
> a:16|b:16|c:16
> t|t|t
SELECT pg_catalog.upper('a'), 1 OPERATOR(pg_catalog.+) 2, 1::pg_catalog.int2, concat('a', 1, NULL, true)
> upper:25|?column?:23|int2:21|concat:25
> A|3|1|a1t
SELECT substring('hello' FROM 2 FOR 3), position('l' IN 'hello'), trim(' a '), extract(year FROM date '2020-05-01')
> substring:25|position:23|btrim:25|extract:1700
> ell|3|a|2020
SELECT
>
>
-- Three-valued logic.
SELECT NULL AND false, NULL OR true, NOT NULL, 't' AND true, NULL IS NULL, 1 IS NOT NULL, 'a' IS NULL
> ?column?:16|?column?:16|?column?:16|?column?:16|?column?:16|?column?:16|?column?:16
> f|t|null|t|t|t|f
SELECT NULL IS TRUE, NULL IS NOT FALSE, NULL IS UNKNOWN, true IS NOT UNKNOWN, false IS FALSE
> ?column?:16|?column?:16|?column?:16|?column?:16|?column?:16
> f|t|t|t|t
SELECT 1 IS DISTINCT FROM 1.0, NULL IS DISTINCT FROM 1, 1 IS NOT DISTINCT FROM NULL, NULL IS DISTINCT FROM NULL
> ?column?:16|?column?:16|?column?:16|?column?:16
> f|t|f|f
SELECT 1 IN (1, 2), 3 IN (1, NULL), 3 NOT IN (1, NULL), 3 NOT IN (1, 2), 1 IN ('1', 2.5), 'a' IN ('a'), NULL IN (1, 2)
> ?column?:16|?column?:16|?column?:16|?column?:16|?column?:16|?column?:16|?column?:16
> t|null|null|t|t|t|null
SELECT 2 BETWEEN 1 AND 3, 2 NOT BETWEEN 3 AND 1, 2 BETWEEN SYMMETRIC 3 AND 1, 2 BETWEEN NULL AND 1, '2' BETWEEN 1 AND 2.5
> ?column?:16|?column?:16|?column?:16|?column?:16|?column?:16
> t|t|t|f|t
SELECT 'abc' LIKE 'a%', 'abc' NOT LIKE '_b_', 'ABC' ILIKE 'a%', 'a%' LIKE 'a!%' ESCAPE '!'
> ?column?:16|?column?:16|?column?:16|?column?:16
> t|f|t|t
SELECT date '2020-01-01' IN ('2020-01-01 00:00'::timestamp, '2021-01-01'), 'a'::char(3) IN ('a', 'b'), 'a'::varchar IN ('a ', 'b')
> ?column?:16|?column?:16|?column?:16
> t|t|f
-- Row constructors.
SELECT (1, 2) = (1, 2), (1, 2) <> (1, 3), (1, NULL) = (2, 2), (1, NULL) = (1, 2), (1, NULL) <> (2, 2)
> ?column?:16|?column?:16|?column?:16|?column?:16|?column?:16
> t|t|f|null|t
SELECT (1, 2) < (1, 3), (1, NULL) < (2, 0), (NULL, 5) < (2, 3), (1, 2, 3) >= (1, 2, 3), (1, NULL, 9) > (1, 2, 3), (2, 0) <= (1, 9)
> ?column?:16|?column?:16|?column?:16|?column?:16|?column?:16|?column?:16
> t|t|null|t|null|f
SELECT (1, NULL) IS NULL, (1, NULL) IS NOT NULL, (NULL, NULL) IS NULL, (1, NULL) IS DISTINCT FROM (1, NULL)
> ?column?:16|?column?:16|?column?:16|?column?:16
> f|f|t|f
SELECT (1, 'a') IN ((1, 'b'), (1, 'a')), (1, 2) BETWEEN (0, 5) AND (1, 2), ROW(1) < ROW(2)
> ?column?:16|?column?:16|?column?:16
> t|t|t
SELECT (1, 2) = (1, 2, 3)
> ERROR 42601
-- CASE and lazy evaluation.
SELECT CASE 2 WHEN 1 THEN 'a' WHEN 2.0 THEN 'b' END, CASE 'x' WHEN 'x' THEN 1 ELSE 2.5 END, CASE NULL WHEN NULL THEN 1 ELSE 0 END
> case:25|case:1700|case:23
> b|1|0
SELECT CASE 1 WHEN CASE 5 WHEN 5 THEN 2 END THEN 'inner' WHEN nullif(1, 0) THEN 'outer' END
> case:25
> outer
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1, EXISTS (SELECT 1 / 0)
> case:23|coalesce:23|?column?:16|exists:16
> 1|1|f|t
SELECT 1 / 0 WHERE false
> ERROR 22012
SELECT 1 / 0, missing_column
> ERROR 42703
-- Type errors.
SELECT 'a' + 1
> ERROR 22P02
SELECT 'a'::text + 1
> ERROR 42883
SELECT '1' + '1'
> ERROR 42725
SELECT 1 AND true
> ERROR 42804
SELECT 1 IS TRUE
> ERROR 42804
SELECT 1 WHERE 1
> ERROR 42804
SELECT CASE WHEN 1 THEN 1 END
> ERROR 42804
SELECT CASE WHEN true THEN 1 ELSE true END
> ERROR 42804
SELECT coalesce(1, 'a')
> ERROR 22P02
SELECT 1 IN (true, false)
> ERROR 42883
SELECT true::date
> ERROR 42846
SELECT 1::missing_type
> ERROR 42704
SELECT 2147483647 + 1
> ERROR 22003
SELECT 'abc'::varchar(0)
> ERROR 22023
SELECT missing_function(1)
> ERROR 42883
SELECT abs(1, 2)
> ERROR 42883
SELECT abs(DISTINCT 1)
> ERROR 42809
SELECT abs(1) FILTER (WHERE true)
> ERROR 42809
SELECT count()
> ERROR 42809
SELECT DEFAULT
> ERROR 42601
SELECT *
> ERROR 42601
SELECT t.a
> ERROR 42P01
SELECT $1
> ERROR 42P02
-- Subqueries, VALUES and generate_series.
SELECT (SELECT 1 WHERE false), 1 IN (SELECT 1.0), 2 NOT IN (VALUES (1), (NULL)), 2 <> ALL (SELECT 1), 1.5 = ANY (SELECT 1)
> ?column?:23|?column?:16|?column?:16|?column?:16|?column?:16
> null|t|null|t|f
SELECT (VALUES (1), (2))
> ERROR 21000
SELECT (SELECT 1, 2)
> ERROR 42601
SELECT 1 IN (SELECT 1, 2)
> ERROR 42601
SELECT (SELECT (SELECT 1) + 1) + 1, (SELECT * FROM (SELECT 1 AS inner_name) AS s)
> ?column?:23|inner_name:23
> 3|1
VALUES (1, 'a'), (2.5, NULL) ORDER BY column1 DESC LIMIT 1
> column1:1700|column2:25
> 2.5|null
VALUES (1), (1, 2)
> ERROR 42601
VALUES (1), (true)
> ERROR 42804
VALUES (DEFAULT)
> ERROR 42601
SELECT b, v.a FROM (VALUES (1, 2), (3, 4)) AS v (a, b) WHERE a > 1
> b:23|a:23
> 4|3
SELECT * FROM (VALUES (1)) AS v (a, b)
> ERROR 42P10
SELECT a FROM (SELECT 1 AS a, 2 AS a) AS s
> ERROR 42702
SELECT * FROM generate_series(1, 3)
> generate_series:23
> 1
> 2
> 3
SELECT n, n.n FROM generate_series(5::bigint, 1, -2) AS n ORDER BY 1
> n:20|n:20
> 1|1
> 3|3
> 5|5
SELECT g.x FROM generate_series(0, 1, 0.5) AS g (x)
> x:1700
> 0
> 0.5
> 1.0
SELECT * FROM generate_series(date '2020-01-01', '2020-01-02', '12 hours')
> generate_series:1184
> 2020-01-01 00:00:00+00
> 2020-01-01 12:00:00+00
> 2020-01-02 00:00:00+00
SELECT * FROM generate_series(1, (SELECT 2)) WHERE generate_series > 1
> generate_series:23
> 2
SELECT * FROM generate_series(1, 2, 0)
> ERROR 22023
SELECT * FROM generate_series(1, NULL)
> generate_series:23
SELECT * FROM generate_series('1', '2')
> ERROR 42725
SELECT * FROM generate_series(1, count(*))
> ERROR 42803
SELECT generate_series(1, 3) * 2 AS n, 'x' ORDER BY n DESC LIMIT 2
> n:23|?column?:25
> 6|x
> 4|x
SELECT * FROM abs(-1)
> abs:23
> 1
SELECT count(*), sum(1) WHERE false
> count:20|sum:20
> 0|null
SELECT 1 HAVING false
> ?column?:23
SELECT 1 FOR UPDATE
> ?column?:23
> 1
SELECT true AND 2 IN (SELECT generate_series(1, 3)), coalesce((SELECT generate_series(4, 4))), EXISTS (SELECT generate_series(1, 0))
> ?column?:16|coalesce:23|exists:16
> t|4|f
SELECT CASE WHEN true THEN generate_series(1, 2) END
> ERROR 0A000
