CREATE TABLE t (a bigint, b int, c text, d numeric(6,2), PRIMARY KEY (a, b))
INSERT INTO t SELECT n / 3, n % 3, CASE WHEN n % 5 <> 0 THEN 'c' || n % 2 END, n * 1.5 FROM generate_series(0, 11) AS n
> count 12
-- Names.
SELECT * FROM t WHERE a = 1 AND b = 2
> a:20|b:23|c:25|d:1700
> 1|2|null|7.50
SELECT x.*, x.a AS renamed FROM t AS x WHERE x.a = 1 AND b = 0
> a:20|b:23|c:25|d:1700|renamed:20
> 1|0|c1|4.50|1
SELECT p, q, c FROM t AS x (p, q) WHERE p = 1 AND q = 1
> p:20|q:23|c:25
> 1|1|c0
SELECT (SELECT rank() OVER (ORDER BY t.b) + t.b) AS r FROM t WHERE a = 1
> r:20
> 1
> 2
> 3
SELECT t.a FROM t AS x
> ERROR 42P01
SELECT t.missing FROM t
> ERROR 42703
SELECT * FROM missing
> ERROR 42P01
SELECT FROM t WHERE a = 1
>
>
>
>
-- Restrictions on key columns.
SELECT a, b FROM t WHERE a IN (1, 3, 3, 99) AND b IN (2, 0)
> a:20|b:23
> 1|0
> 1|2
> 3|0
> 3|2
SELECT a, b FROM t WHERE a = 1 OR a = 2 AND b = 1 OR a IN (3, NULL) AND b > 1
> a:20|b:23
> 1|0
> 1|1
> 1|2
> 2|1
> 3|2
SELECT a, b FROM t WHERE a = 1 AND b = 1 OR c IS NULL
> a:20|b:23
> 0|0
> 1|1
> 1|2
> 3|1
SELECT a, b FROM t WHERE (a, b) IN ((1, 2), (2, 0))
> a:20|b:23
> 1|2
> 2|0
SELECT a, b FROM t WHERE (a, b) > (2, 1)
> a:20|b:23
> 2|2
> 3|0
> 3|1
> 3|2
SELECT a, b FROM t WHERE 1 < a AND 3 >= a AND b BETWEEN 2 AND 5
> a:20|b:23
> 2|2
> 3|2
SELECT b FROM t WHERE a = 2.0 AND b > 0.5 AND b < 3000000000
> b:23
> 1
> 2
SELECT b FROM t WHERE a = 2 AND b >= 1 AND b > 0 AND b <= 1.5
> b:23
> 1
SELECT count(*) FROM t WHERE a = 1.5
> count:20
> 0
SELECT count(*) FROM t WHERE a = NULL
> count:20
> 0
SELECT count(*) FROM t WHERE a = 1 AND a = 2
> count:20
> 0
SELECT count(*) FROM t WHERE a = 2::float8
> count:20
> 3
SELECT count(*) FROM t WHERE a::text = '2'
> count:20
> 3
SELECT count(*) FROM t WHERE a::numeric(3,-1) = 0
> count:20
> 12
SELECT count(*) FROM t WHERE a = b
> count:20
> 3
SELECT count(*) FROM t WHERE a NOT IN (1, 2)
> count:20
> 6
SELECT count(*) FROM t WHERE a NOT BETWEEN 1 AND 2
> count:20
> 6
SELECT a, b FROM t WHERE a IN (b, 3) AND b < 2
> a:20|b:23
> 0|0
> 1|1
> 3|0
> 3|1
SELECT a, b FROM t WHERE a = (SELECT max(a) FROM t) AND b IN (SELECT 3000000000 * n + 1 FROM generate_series(0, 1) AS n)
> a:20|b:23
> 3|1
SELECT a FROM t WHERE a IN (SELECT d FROM t) AND b = 0
> a:20
> 0
> 3
SELECT count(*) FROM t WHERE EXISTS (SELECT FROM t WHERE c = 'c1') AND NOT EXISTS (SELECT DISTINCT c FROM t OFFSET 3)
> count:20
> 12
-- ORDER BY, LIMIT and DISTINCT.
SELECT b FROM t WHERE a = 1 ORDER BY a DESC, b LIMIT 2
> b:23
> 0
> 1
SELECT b FROM t WHERE a = 1 AND b IN (2, 0, 1) ORDER BY b OFFSET 1
> b:23
> 1
> 2
SELECT b FROM t WHERE a = 1 ORDER BY b DESC
> b:23
> 2
> 1
> 0
SELECT a, b FROM t ORDER BY a, b LIMIT 3 OFFSET 2
> a:20|b:23
> 0|2
> 1|0
> 1|1
SELECT d FROM t ORDER BY c DESC, d LIMIT 4
> d:1700
> 0.00
> 7.50
> 15.00
> 1.50
SELECT d FROM t ORDER BY c NULLS FIRST, -d FETCH FIRST 2 ROWS ONLY
> d:1700
> 15.00
> 7.50
SELECT -a AS a FROM t WHERE b = 0 ORDER BY a
> a:20
> -3
> -2
> -1
> 0
SELECT -a AS a FROM t WHERE b = 0 ORDER BY a + 0, 1 LIMIT ALL
> a:20
> 0
> -1
> -2
> -3
SELECT a FROM t ORDER BY d LIMIT (SELECT 1) OFFSET 2.6
> a:20
> 1
SELECT count(*) FROM (SELECT * FROM t LIMIT 5) AS s
> count:20
> 5
SELECT count(*) FROM (SELECT * FROM t OFFSET 5) AS s
> count:20
> 7
SELECT count(*) FROM (SELECT * FROM t ORDER BY random() LIMIT 5) AS s
> count:20
> 5
SELECT DISTINCT c FROM t ORDER BY c LIMIT 2
> c:25
> c0
> c1
SELECT DISTINCT b % 2, 'x' FROM t
> ?column?:23|?column?:25
> 0|x
> 1|x
SELECT DISTINCT c FROM t ORDER BY d
> ERROR 42P10
SELECT a AS x, b AS x FROM t ORDER BY x
> ERROR 42702
SELECT a FROM t ORDER BY 2
> ERROR 42P10
SELECT a FROM t ORDER BY 'a'
> ERROR 42601
SELECT a FROM t LIMIT a
> ERROR 42P10
SELECT a FROM t LIMIT true
> ERROR 42804
SELECT a FROM t LIMIT -1
> ERROR 2201W
SELECT a FROM t OFFSET -1
> ERROR 2201X
-- Grouping.
SELECT count(*), count(c), sum(b), avg(d), min(c), max(a) + 1 FROM t
> count:20|count:20|sum:20|avg:1700|min:25|?column?:20
> 12|9|12|8.2500000000000000|c0|4
SELECT count(DISTINCT c), sum(DISTINCT b), count(*) FILTER (WHERE b = 1), sum(6 / b) FILTER (WHERE b > 0) FROM t
> count:20|sum:20|count:20|sum:20
> 2|3|4|36
SELECT c, count(*), sum(d) FROM t GROUP BY c HAVING count(*) > 3 ORDER BY sum(d) DESC
> c:25|count:20|sum:1700
> c1|5|46.50
> c0|4|30.00
SELECT a, count(DISTINCT c) FROM t GROUP BY a HAVING a > 0 ORDER BY 2, 1 LIMIT 2
> a:20|count:20
> 3|1
> 1|2
SELECT a, count(*) FROM t GROUP BY a
> a:20|count:20
> 0|3
> 1|3
> 2|3
> 3|3
SELECT b + 1 AS e, (b + 1) * 2, count(*) FROM t GROUP BY e
> e:23|?column?:23|count:20
> 1|2|4
> 2|4|4
> 3|6|4
SELECT b % 2 AS b, count(*) FROM t GROUP BY b
> b:23|count:20
> 0|4
> 0|4
> 1|4
SELECT b % 2, 'k', max(a) FROM t GROUP BY 1, 2
> ?column?:23|?column?:25|max:20
> 0|k|3
> 1|k|3
SELECT CASE b WHEN 1 THEN 'one' END, count(*) FROM t GROUP BY CASE b WHEN 1 THEN 'one' END
> case:25|count:20
> null|8
> one|4
SELECT a, c, d, count(*) FROM t WHERE a < 1 GROUP BY (b, a)
> a:20|c:25|d:1700|count:20
> 0|c0|3.00|1
> 0|c1|1.50|1
> 0|null|0.00|1
SELECT b + (SELECT max(a) FROM t), count(*) FROM t GROUP BY b + (select MAX(a) from t)
> ?column?:20|count:20
> 3|4
> 4|4
> 5|4
SELECT DISTINCT b IN (SELECT 1) FROM t ORDER BY b IN (SELECT 1)
> ?column?:16
> f
> t
SELECT (SELECT random()) = (SELECT random()), 1.0 IN (SELECT 1), 1 IN (SELECT 1), (SELECT 1), EXISTS (SELECT 1)
> ?column?:16|?column?:16|?column?:16|?column?:23|exists:16
> f|t|t|1|t
SELECT DISTINCT count(*) FROM t GROUP BY a
> count:20
> 3
SELECT sum(d) FROM t WHERE a = 1 GROUP BY c
> sum:1700
> 4.50
> 6.00
> 7.50
SELECT 1 FROM t ORDER BY count(*)
> ?column?:23
> 1
SELECT 1 FROM t HAVING true
> ?column?:23
> 1
SELECT c FROM t GROUP BY a
> ERROR 42803
SELECT b FROM t GROUP BY b + 1
> ERROR 42803
SELECT count(*) FROM t HAVING a > 0
> ERROR 42803
SELECT count(*) FROM t ORDER BY a
> ERROR 42803
SELECT count(*) FROM t GROUP BY 1
> ERROR 42803
SELECT a FROM t GROUP BY 0
> ERROR 42P10
SELECT a FROM t WHERE count(*) > 0
> ERROR 42803
SELECT sum(count(*)) FROM t
> ERROR 42803
SELECT count(*) FILTER (WHERE sum(a) > 0) FROM t
> ERROR 42803
SELECT sum(c) FROM t
> ERROR 42883
-- Subqueries in FROM.
SELECT x FROM (SELECT a + 1 AS x, b FROM t WHERE b > 0) AS s WHERE x = 2 AND 2 / b = 1
> x:20
> 2
SELECT y, count(*) FROM (SELECT x AS y FROM (SELECT b AS x, a FROM t) AS s WHERE a < 2) AS u GROUP BY y
> y:23|count:20
> 0|2
> 1|2
> 2|2
SELECT max(total), count(*) FROM (SELECT a, sum(d) AS total FROM t GROUP BY a) AS s WHERE total < 40
> max:1700|count:20
> 31.50|3
SELECT n, count(*) FROM (SELECT count(*) AS n, a FROM t GROUP BY a) AS s GROUP BY n
> n:20|count:20
> 3|4
SELECT sum(d) FROM (SELECT d FROM t WHERE a = 2 ORDER BY d DESC LIMIT 2) AS s
> sum:1700
> 22.50
SELECT * FROM (SELECT a FROM t ORDER BY d DESC LIMIT 4) AS s WHERE a < 3
> a:20
> 2
SELECT count(*) FROM (SELECT random() AS r FROM t) AS s WHERE r <> r
> count:20
> 0
SELECT c FROM (SELECT * FROM t) AS s GROUP BY a, b
> ERROR 42803
-- Row locks.
SELECT b FROM t WHERE a = 1 ORDER BY d DESC LIMIT 1 FOR UPDATE
> b:23
> 2
SELECT a FROM t WHERE b = 1 FOR UPDATE OF t NOWAIT
> a:20
> 0
> 1
> 2
> 3
SELECT a, c FROM t WHERE b = 1 ORDER BY d DESC LIMIT 2 OFFSET 1 FOR UPDATE SKIP LOCKED
> a:20|c:25
> 2|c1
> 1|c0
SELECT count(*) FROM (SELECT * FROM t LIMIT 3 FOR NO KEY UPDATE) AS s
> count:20
> 3
SELECT x FROM (SELECT d AS x FROM t WHERE a = 0) AS s FOR UPDATE
> x:1700
> 0.00
> 1.50
> 3.00
SELECT count(*) FROM t FOR UPDATE
> ERROR 0A000
SELECT DISTINCT a FROM t FOR UPDATE
> ERROR 0A000
SELECT a FROM t FOR UPDATE OF missing
> ERROR 42P01
-- Session functions, which run on the coordinator.
SELECT a, pg_sleep(b * 0) FROM t WHERE b = 1 ORDER BY d DESC LIMIT 2
> a:20|pg_sleep:2278
> 3|
> 2|
SELECT b FROM t WHERE a = 1 AND pg_sleep(d * 0) IS NOT NULL
> b:23
> 0
> 1
> 2
SELECT pg_sleep(a * 0) IS NULL, sum(6 / b) FILTER (WHERE b > 0), count(*) FROM t GROUP BY 1
> ?column?:16|sum:20|count:20
> f|36|12
SELECT DISTINCT b, pg_sleep(0)::text FROM t
> b:23|pg_sleep:25
> 0|
> 1|
> 2|
SELECT a FROM t WHERE b = 0 ORDER BY pg_sleep(0)::text, a DESC LIMIT 2
> a:20
> 3
> 2
SELECT a FROM t GROUP BY a HAVING pg_sleep(0) IS NOT NULL AND sum(d) > 40
> a:20
> 3
SELECT count(*) FROM t WHERE c <> current_user
> count:20
> 9
-- Keys of other types, whose comparisons convert the column or the value.
CREATE TABLE by_date (a date PRIMARY KEY)
INSERT INTO by_date VALUES ('2020-01-01'), ('2020-01-02'), ('2020-01-03')
> count 3
SELECT * FROM by_date WHERE a = '2020-01-02'::timestamp OR a = '2020-01-03 01:00'::timestamptz
> a:1082
> 2020-01-02
SELECT * FROM by_date WHERE a > '2020-01-01 12:00'::timestamp AND a <= '2020-01-02'
> a:1082
> 2020-01-02
CREATE TABLE by_time (a timestamp(0) PRIMARY KEY)
INSERT INTO by_time VALUES ('2020-01-01 00:00:00.4'), ('2020-01-02 10:00')
> count 2
SELECT * FROM by_time WHERE a = date '2020-01-01'
> a:1114
> 2020-01-01 00:00:00
SELECT * FROM by_time WHERE a = '2020-01-01 00:00:00.4'
> a:1114
SELECT * FROM by_time WHERE a::date = '2020-01-02'
> a:1114
> 2020-01-02 10:00:00
CREATE TABLE by_char (a char(3) PRIMARY KEY)
INSERT INTO by_char VALUES ('a'), ('ab'), ('abc')
> count 3
SELECT length(a) FROM by_char WHERE a = 'a' OR a = 'ab    '
> length:23
> 1
> 2
SELECT length(a) FROM by_char WHERE a = 'a '::text OR a = 'ab'::text
> length:23
> 2
SELECT length(a) FROM by_char WHERE a = 'a '::varchar
> length:23
> 1
CREATE TABLE by_varchar (a varchar(3) PRIMARY KEY)
INSERT INTO by_varchar VALUES ('a'), ('a '), ('abc')
> count 3
SELECT length(a) FROM by_varchar WHERE a IN ('a ', 'abcd')
> length:23
> 2
SELECT length(a) FROM by_varchar WHERE a = 'a'::char(3)
> length:23
> 1
> 2
SELECT length(a) FROM by_varchar WHERE a::varchar(1) = 'a'
> length:23
> 1
> 2
> 3
SELECT length(a) FROM by_varchar WHERE a::bpchar::text = 'a'
> length:23
> 1
> 2
CREATE TABLE by_numeric (a numeric PRIMARY KEY)
INSERT INTO by_numeric VALUES (1.0), (1.4), (2), ('NaN')
> count 4
SELECT * FROM by_numeric WHERE a IN (1, 2.00)
> a:1700
> 1.0
> 2
SELECT * FROM by_numeric WHERE a < 3 AND CASE WHEN a < 3 THEN a::int END = 1
> a:1700
> 1.0
> 1.4
SELECT * FROM by_numeric WHERE a > 1.4::float8
> a:1700
> 2
> NaN
SELECT * FROM by_numeric WHERE a IN (SELECT 2)
> a:1700
> 2
CREATE TABLE by_float (a float4 PRIMARY KEY)
INSERT INTO by_float VALUES (0.1), (0.5), (0)
> count 3
SELECT * FROM by_float WHERE a = 0.1 OR a = 0.5 OR a = '-0'
> a:700
> 0
> 0.5
SELECT * FROM by_float WHERE a IN (0.1, 7)
> a:700
> 0.1
