SET client_min_messages = warning;
CREATE TABLE jobs (job_id int PRIMARY KEY, queue_id int);
CREATE TABLE queues (queue_id int PRIMARY KEY);
CREATE TABLE claims (job_id int);
SELECT create_distributed_table('jobs', 'job_id') \gset
INSERT INTO queues VALUES (1);
INSERT INTO jobs SELECT generate_series(1, 200), 1;
-- PostgreSQL then uses the indexes that it would for large tables.
SELECT set_config(name, 'off', false) FROM pg_settings
WHERE name IN ('enable_sort', 'enable_hashjoin', 'enable_mergejoin', 'enable_hashagg') \g /dev/null
CREATE FUNCTION claim_job(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO claims VALUES (id) RETURNING id';
CREATE FUNCTION take_claim_count() RETURNS bigint LANGUAGE sql
  AS 'WITH deleted AS (DELETE FROM claims RETURNING 1) SELECT count(*) FROM deleted';
CREATE TABLE queries (name text, query text);
INSERT INTO queries VALUES
  ('join', 'SELECT claim_job(job_id) FROM jobs JOIN queues USING (queue_id) ORDER BY job_id'),
  ('filtered join', 'SELECT job_id FROM jobs LEFT JOIN queues USING (queue_id) WHERE claim_job(job_id) > 0 ORDER BY job_id'),
  ('limit', 'SELECT job_id FROM jobs WHERE claim_job(job_id) > 0 ORDER BY job_id LIMIT 100'),
  ('union', 'SELECT claim_job(0) UNION ALL SELECT claim_job(job_id) FROM jobs'),
  ('subquery', 'SELECT claim_job(job_id) FROM jobs WHERE queue_id = (SELECT min(queue_id) FROM queues)'),
  ('correlated', 'SELECT (SELECT claim_job(job_id) FROM queues WHERE queue_id = jobs.queue_id) FROM jobs'),
  ('with', 'WITH claimed AS (SELECT claim_job(job_id) AS id, queue_id FROM jobs) SELECT id FROM claimed LEFT JOIN queues USING (queue_id)'),
  ('lateral', 'SELECT id FROM jobs, LATERAL claim_job(job_id) AS id'),
  ('series', 'SELECT claim_job(generate_series(1, 100)) FROM queues WHERE queue_id = 1'),
  ('groups', 'SELECT max(job_id) FROM jobs WHERE claim_job(job_id) > 0 GROUP BY job_id ORDER BY job_id'),
  ('distinct', 'SELECT DISTINCT job_id FROM jobs WHERE claim_job(job_id) > 0 ORDER BY job_id'),
  ('window', 'SELECT (rank() OVER (ORDER BY job_id))::int FROM jobs WHERE claim_job(job_id) > 0');
CREATE FUNCTION count_calls(query text, OUT into_count int, OUT function_count int, OUT loop_count int,
                            OUT open_count int, OUT fetch_count int) LANGUAGE plpgsql AS $$
DECLARE
  value int;
  job_cursor refcursor;
BEGIN
  EXECUTE format('DO %L', 'DECLARE value int; BEGIN ' || query || ' INTO value; END');
  into_count := take_claim_count();
  EXECUTE format('CREATE OR REPLACE FUNCTION read_first_row() RETURNS int LANGUAGE sql AS %L', query);
  EXECUTE 'SELECT read_first_row()';
  function_count := take_claim_count();
  FOR value IN EXECUTE query LOOP EXIT; END LOOP;
  loop_count := take_claim_count();
  OPEN job_cursor FOR EXECUTE query;
  open_count := take_claim_count();
  MOVE 3 FROM job_cursor;
  CLOSE job_cursor;
  fetch_count := take_claim_count();
END $$;
SELECT name, counts.* FROM queries, count_calls(query) AS counts ORDER BY name;

BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT claim_job(job_id) FROM jobs ORDER BY job_id;
FETCH 1 FROM held;
CLOSE held;
COMMIT;
SELECT 'closed before COMMIT', take_claim_count();
BEGIN;
DECLARE held NO SCROLL CURSOR WITH HOLD FOR SELECT claim_job(job_id) FROM jobs ORDER BY job_id;
FETCH 1 FROM held;
SELECT 'before COMMIT', take_claim_count();
DELETE FROM jobs WHERE job_id = 2;
COMMIT;
SELECT 'after COMMIT', take_claim_count();
FETCH 1 FROM held;
CLOSE held;
DECLARE held CURSOR WITH HOLD FOR SELECT claim_job(job_id) FROM jobs ORDER BY job_id;
SELECT 'without a block', take_claim_count();
CLOSE held;
BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT claim_job(10 / (5 - job_id)) FROM jobs ORDER BY job_id;
COMMIT;
SELECT 'failed COMMIT', take_claim_count();
FETCH 1 FROM held;

DO $$ DECLARE value int; BEGIN
  WITH changed AS (UPDATE jobs SET queue_id = 2 WHERE job_id > 190 RETURNING job_id)
  SELECT claim_job(job_id) INTO value FROM changed;
END $$;
SELECT 'modifying WITH', take_claim_count(), count(*) FROM jobs WHERE queue_id = 2;
BEGIN;
DECLARE locking CURSOR FOR SELECT claim_job(job_id) FROM (SELECT * FROM jobs FOR UPDATE) AS locked ORDER BY job_id;
FETCH 2 FROM locking;
SELECT 'locking subquery', take_claim_count();
COMMIT;

-- A cursor in a stable function has the snapshot of the calling statement.
CREATE FUNCTION count_claims() RETURNS bigint STABLE LANGUAGE plpgsql AS $$
DECLARE
  counts CURSOR FOR SELECT count(*), current_user FROM claims;
  result record;
BEGIN
  OPEN counts;
  FETCH counts INTO result;
  CLOSE counts;
  RETURN result.count;
END $$;
SELECT claim_job(1), count_claims();

-- The requests after the first FETCH keep the snapshot of DECLARE, also for the catalog.
BEGIN;
DECLARE late CURSOR FOR
  SELECT claim_job(0) UNION ALL SELECT count(*) FROM jobs UNION ALL SELECT count(*) FROM pg_class WHERE relname = 'later';
DELETE FROM jobs WHERE job_id = 3;
FETCH 1 FROM late;
DELETE FROM jobs WHERE job_id = 4;
CREATE TABLE later ();
FETCH ALL FROM late;
COMMIT;
