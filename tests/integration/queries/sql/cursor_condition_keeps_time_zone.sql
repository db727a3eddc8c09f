CREATE TABLE t (id int PRIMARY KEY, ts timestamptz);
INSERT INTO t SELECT g, '2020-01-01 23:00+00' FROM generate_series(1, 5) g;
SET timezone = 'UTC';
BEGIN;
DECLARE c CURSOR FOR SELECT id FROM t WHERE id <= 2 OR ts::date = date '2020-01-02';
FETCH 1 c;
SET timezone = 'Asia/Tokyo';
FETCH ALL c;
COMMIT;
