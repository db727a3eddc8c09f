-- Checks that each column type survives storage, sorting, aggregation and use as a distribution key.
CREATE TABLE samples (id int PRIMARY KEY, b bool, s smallint, l bigint, n numeric, m numeric(10,2), r real, f float8, t text, v varchar(5), c char(3), y bytea, u uuid, d date, ts timestamp, tz timestamptz, i interval);
SELECT create_distributed_table('samples', 'id') \g /dev/null
INSERT INTO samples VALUES
    (1, true, 32767, 9223372036854775807, 1e40, 99999999.99, 1.5, 1e308, 'größe 😀', 'abcde', 'a', '\x00ff', 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '2024-02-29', '2024-02-29 23:59:59.999999', '2024-06-01 12:00+02', '1 year 2 days 3 hours'),
    (2, false, -32768, -9223372036854775808, -0.000000000000000000001, -0.005, '-Infinity', '-0', '', '', '', '', '00000000000000000000000000000000', '0001-01-01 BC', '-infinity', 'infinity', '-1 month'),
    (3, 'yes', 0, 0, 'NaN', 0, 'NaN', 'NaN', E'tab\t''quote', 'ab   ', 'abc', 'text', 'ffffffff-ffff-ffff-ffff-ffffffffffff', 'infinity', '1999-12-31', '1969-07-20 20:17:40Z', '0');
INSERT INTO samples (id) VALUES (4);
SELECT * FROM samples ORDER BY id;
SELECT id FROM samples ORDER BY n DESC;
SELECT id FROM samples ORDER BY f NULLS FIRST;
SELECT id FROM samples ORDER BY t;
SELECT id FROM samples ORDER BY u DESC;
SELECT id FROM samples ORDER BY b, d;
SELECT id FROM samples ORDER BY i;
SELECT min(s), max(l), min(n), max(n), min(m), max(f), min(t), max(v), min(d), max(ts), min(tz), max(i), bool_or(b), every(b) FROM samples;
SELECT sum(s), sum(l), sum(n), sum(m), avg(s), avg(l), avg(m), sum(i), count(u) FROM samples;
SELECT id, s::text, l::numeric, m::int, d::text, tz::date, length(t), octet_length(y), c || '|' FROM samples ORDER BY id;
COPY (SELECT * FROM samples ORDER BY id) TO STDOUT;
UPDATE samples SET s = s + 1 WHERE id = 1;
UPDATE samples SET l = -l;
UPDATE samples SET m = m + 0.01;
UPDATE samples SET f = f * 10;
UPDATE samples SET v = 'abcdef';
UPDATE samples SET v = 'abcde   ' WHERE id = 1 RETURNING v;
UPDATE samples SET u = 'not a uuid';
UPDATE samples SET d = '2023-02-29';
UPDATE samples SET ts = 'noon-ish';
UPDATE samples SET b = 1;
UPDATE samples SET t = 5 WHERE id = 4 RETURNING t;
SELECT id / (id - 3) FROM samples ORDER BY id;
DROP TABLE samples;
CREATE TABLE numeric_keys (k numeric PRIMARY KEY);
SELECT create_distributed_table('numeric_keys', 'k') \g /dev/null
INSERT INTO numeric_keys VALUES (1.50), (-1.5), (0), (1e20), (0.001), ('NaN'), (100);
INSERT INTO numeric_keys VALUES (1.5);
SELECT k FROM numeric_keys WHERE k IN (1.5, 100.00, -0) ORDER BY k;
SELECT k FROM numeric_keys WHERE k > 0 ORDER BY k;
SELECT k FROM numeric_keys WHERE k = 100::bigint;
CREATE TABLE float_keys (k float8 PRIMARY KEY);
SELECT create_distributed_table('float_keys', 'k') \g /dev/null
INSERT INTO float_keys VALUES (0), ('NaN'), (-1.25), ('Infinity');
INSERT INTO float_keys VALUES ('-0');
SELECT k FROM float_keys WHERE k = 'NaN' OR k = -1.25 ORDER BY k;
CREATE TABLE text_keys (k varchar(10), d date, u uuid, PRIMARY KEY (k, d));
SELECT create_distributed_table('text_keys', 'k') \g /dev/null
INSERT INTO text_keys VALUES ('', '2020-01-01'), ('a', '2020-01-01'), ('a', '1900-01-01'), ('a ', '2020-01-01'), ('ab', '2020-01-01'), ('é', '2020-01-01');
SELECT k, d FROM text_keys WHERE k = 'a' ORDER BY d;
SELECT k, d FROM text_keys WHERE k = 'a' AND d < timestamp '2020-01-01 00:00:01' ORDER BY d DESC;
SELECT k FROM text_keys WHERE k >= 'a' AND k < 'b' ORDER BY k, d;
SELECT k FROM text_keys WHERE k LIKE 'a%' AND k <> 'a' ORDER BY k;
SELECT count(*) FROM text_keys WHERE k = 'a'::char(3);
SELECT count(*) FROM text_keys WHERE k = 'longer than the column';
CREATE TABLE time_keys (k timestamptz PRIMARY KEY);
SELECT create_distributed_table('time_keys', 'k') \g /dev/null
INSERT INTO time_keys VALUES ('2024-01-01 00:00Z'), ('2024-01-01 05:00Z');
SET TIME ZONE 'America/New_York';
SELECT k FROM time_keys WHERE k = date '2024-01-01';
SELECT k FROM time_keys WHERE k = timestamp '2023-12-31 19:00';
DROP TABLE numeric_keys, float_keys, text_keys, time_keys;
