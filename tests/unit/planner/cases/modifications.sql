CREATE TABLE t (a bigint PRIMARY KEY, b int NOT NULL DEFAULT 2 + 3 CHECK (b >= 0), c varchar(3) DEFAULT 'it''', d date, CHECK (a <> b), CHECK (t.b < 100))
INSERT INTO t VALUES (1)
> count 1
INSERT INTO t (c, a) VALUES ('x', 2), (DEFAULT, 3.4), (7, '4') RETURNING *
> a:20|b:23|c:1043|d:1082
> 2|5|x|null
> 3|5|it'|null
> 4|5|7|null
INSERT INTO t AS x SELECT a + 10, b, NULL, '2020-01-02' FROM t WHERE a < 3 RETURNING x.a, d + 1 AS next_day, 'k'
> a:20|next_day:1082|?column?:25
> 11|2020-01-03|k
> 12|2020-01-03|k
INSERT INTO t SELECT generate_series(20, 21)
> count 2
INSERT INTO t VALUES ((SELECT max(a) + 1 FROM t), DEFAULT, 'ab   ') RETURNING a, length(c)
> a:20|length:23
> 22|3
INSERT INTO t VALUES (31), (30) ORDER BY 1 LIMIT 1 RETURNING a
> a:20
> 30
INSERT INTO t DEFAULT VALUES
> ERROR 23502
INSERT INTO t VALUES (1)
> ERROR 23505 t_pkey
INSERT INTO t VALUES (40, -1)
> ERROR 23514 t_b_check
INSERT INTO t VALUES (40, 100)
> ERROR 23514 t_b_check1
INSERT INTO t VALUES (40, 40)
> ERROR 23514 t_check
INSERT INTO t VALUES (40, 1, 'long')
> ERROR 22001
INSERT INTO t VALUES (40, 3000000000)
> ERROR 22003
INSERT INTO t VALUES (40, 'x')
> ERROR 22P02
INSERT INTO t VALUES (40, true)
> ERROR 42804
INSERT INTO t SELECT DISTINCT 40, '1'
> ERROR 42804
INSERT INTO t VALUES (1, 2, 3, 4, 5)
> ERROR 42601
INSERT INTO t (a, b) VALUES (1)
> ERROR 42601
INSERT INTO t (a, b) SELECT 1
> ERROR 42601
INSERT INTO t VALUES (40), (41, 1)
> ERROR 42601
INSERT INTO t (a, a) VALUES (1, 1)
> ERROR 42701
INSERT INTO t (missing) VALUES (1)
> ERROR 42703
INSERT INTO t VALUES (a)
> ERROR 42703
INSERT INTO t VALUES (count(*))
> ERROR 42803
INSERT INTO t VALUES (DEFAULT + 1)
> ERROR 42601
INSERT INTO t VALUES (40) RETURNING count(*)
> ERROR 42803
UPDATE t SET b = b + 1.6, c = b WHERE a = 1 RETURNING *
> a:20|b:23|c:1043|d:1082
> 1|7|5|null
UPDATE t AS x SET (b, c) = (DEFAULT, 'y'), d = DEFAULT WHERE x.a IN (1, 11) RETURNING a, b, c, d
> a:20|b:23|c:1043|d:1082
> 11|5|y|null
> 1|5|y|null
UPDATE t SET b = (SELECT count(*) FROM t) WHERE a > 20
> count 3
UPDATE t SET b = -1 WHERE a = 1
> ERROR 23514 t_b_check
UPDATE t SET b = NULL WHERE a = 1
> ERROR 23502
UPDATE t SET b = 3000000000 WHERE false
> ERROR 22003
UPDATE t SET b = 1, b = 2
> ERROR 42601
UPDATE t SET missing = 1
> ERROR 42703
UPDATE t SET b = c
> ERROR 42804
UPDATE t SET b = sum(b)
> ERROR 42803
UPDATE t SET (b, c) = (1, 2, 3)
> ERROR 42601
DELETE FROM t WHERE a IN (SELECT a FROM t ORDER BY a DESC LIMIT 2) RETURNING a, b * 2
> a:20|?column?:23
> 22|20
> 30|20
DELETE FROM t AS x WHERE x.d IS NOT NULL
> count 1
DELETE FROM t WHERE a = 1.5
> count 0
DELETE FROM t WHERE b
> ERROR 42804
SELECT * FROM t
> a:20|b:23|c:1043|d:1082
> 11|5|y|null
> 1|5|y|null
> 20|5|it'|null
> 21|10|it'|null
> 2|5|x|null
> 3|5|it'|null
> 4|5|7|null
-- A table without a primary key.
CREATE TABLE keyless (a text, b timestamptz DEFAULT '2020-01-01 12:00+02', c bool DEFAULT (now() IS NOT NULL))
INSERT INTO keyless (a) VALUES ('x'), ('x'), (NULL), ('y')
> count 4
SELECT * FROM keyless WHERE a = 'x'::varchar ORDER BY a
> a:25|b:1184|c:16
> x|2020-01-01 10:00:00+00|t
> x|2020-01-01 10:00:00+00|t
SELECT a, count(*) FROM keyless GROUP BY a
> a:25|count:20
> null|1
> x|2
> y|1
DELETE FROM keyless
> count 4
-- Table definitions.
CREATE TABLE named (a int CONSTRAINT positive CHECK (a > 0) CONSTRAINT identifier PRIMARY KEY CONSTRAINT large CHECK (a > 1))
INSERT INTO named VALUES (0)
> ERROR 23514 large
INSERT INTO named VALUES (2), (2)
> ERROR 23505 identifier
CREATE TABLE a_table_with_a_name_that_is_long_enough_to_be_truncated (a_column_with_a_long_name int CHECK (a_column_with_a_long_name > 0))
INSERT INTO a_table_with_a_name_that_is_long_enough_to_be_truncated VALUES (0)
> ERROR 23514 a_table_with_a_name_that_is_lon_a_column_with_a_long_name_check
CREATE TABLE lazy (a int, b int DEFAULT 1 / 0)
INSERT INTO lazy VALUES (1, 1)
> count 1
INSERT INTO lazy VALUES (1)
> ERROR 22012
CREATE TABLE invalid (a int, a int)
> ERROR 42701
CREATE TABLE invalid (xmin int)
> ERROR 42701
CREATE TABLE invalid (a missing_type)
> ERROR 42704
CREATE TABLE invalid (a void)
> ERROR 42P16
CREATE TABLE invalid (a int NULL NOT NULL)
> ERROR 42601
CREATE TABLE invalid (a int DEFAULT 1 DEFAULT 2)
> ERROR 42601
CREATE TABLE invalid (a int DEFAULT 'x')
> ERROR 22P02
CREATE TABLE invalid (a int DEFAULT true)
> ERROR 42804
CREATE TABLE invalid (a int, b int DEFAULT a)
> ERROR 0A000
CREATE TABLE invalid (a int DEFAULT (SELECT 1))
> ERROR 0A000
CREATE TABLE invalid (a int DEFAULT count(*))
> ERROR 42803
CREATE TABLE invalid (a int DEFAULT $1)
> ERROR 42P02
CREATE TABLE invalid (a int CHECK (a))
> ERROR 42804
CREATE TABLE invalid (a int CHECK (b > 0))
> ERROR 42703
CREATE TABLE invalid (a int CHECK (a IN (SELECT 1)))
> ERROR 0A000
CREATE TABLE invalid (a int CONSTRAINT c CHECK (true) CONSTRAINT c CHECK (true))
> ERROR 42710
CREATE TABLE invalid (a int CONSTRAINT c CHECK (true) CONSTRAINT c PRIMARY KEY)
> ERROR 42710
CREATE TABLE invalid (a int PRIMARY KEY, b int PRIMARY KEY)
> ERROR 42P16
CREATE TABLE invalid (a int, PRIMARY KEY (b))
> ERROR 42703
CREATE TABLE invalid (a int, PRIMARY KEY (a, a))
> ERROR 42701
