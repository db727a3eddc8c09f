CREATE SEQUENCE ids;
CREATE TABLE jobs (id int PRIMARY KEY);
SELECT create_distributed_table('jobs', 'id');
INSERT INTO jobs SELECT generate_series(1, 9);
CREATE FUNCTION list_ids(n int) RETURNS SETOF bigint STRICT LANGUAGE sql AS $$SELECT nextval('ids') FROM generate_series(1, n)$$;
CREATE FUNCTION number_jobs(OUT id int, OUT n bigint) RETURNS SETOF record LANGUAGE sql AS $$SELECT id, nextval('ids') FROM jobs ORDER BY id$$;
SELECT list_ids(5) LIMIT 1;
SELECT list_ids(5) + 100 LIMIT 1 OFFSET 2;
SELECT EXISTS (SELECT list_ids(5));
SELECT number_jobs() LIMIT 2;
SELECT format('SELECT list_ids(5) LIMIT %s', n % 3) FROM generate_series(1, 6) n \gexec
SELECT list_ids(5) FROM jobs ORDER BY id LIMIT 1;
SELECT last_value FROM ids;
-- These calls compute the whole set.
SELECT list_ids(2) LIMIT NULL OFFSET NULL;
SELECT list_ids(3) AS n ORDER BY n DESC LIMIT 1;
SELECT DISTINCT list_ids(3) * 0 LIMIT 1;
SELECT * FROM list_ids(3) LIMIT 1;
CREATE FUNCTION add_jobs() RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO jobs VALUES (10), (11) RETURNING 1';
SELECT add_jobs() LIMIT 1;
CREATE FUNCTION list_in_block() RETURNS SETOF bigint LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT list_ids(3); END';
SELECT list_in_block() LIMIT 1;
SELECT last_value, (SELECT count(*) FROM jobs) FROM ids;
