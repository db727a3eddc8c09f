SET client_min_messages = warning;
DROP TABLE IF EXISTS jobs, attempts;
CREATE TABLE jobs (id int PRIMARY KEY, priority int, created int);
CREATE TABLE attempts (id int PRIMARY KEY, job_id int);
SELECT create_distributed_table('jobs', 'id') \gset
SELECT create_distributed_table('attempts', 'id') \gset
CREATE INDEX ON jobs (priority);
INSERT INTO jobs SELECT i, i * 37 % 1009, i FROM generate_series(1, 3000) AS i;
INSERT INTO attempts SELECT i, i FROM generate_series(1, 500) AS i;
ANALYZE jobs;
ANALYZE attempts;
-- Control: the same query without a volatile call.
SELECT 'control', jobs.id, priority FROM jobs JOIN attempts ON job_id = jobs.id ORDER BY priority, created LIMIT 3;
SELECT 'advisory lock', jobs.id, priority FROM jobs JOIN attempts ON job_id = jobs.id
WHERE pg_try_advisory_xact_lock(jobs.id) ORDER BY priority, created LIMIT 3;
-- A function without a volatility attribute is VOLATILE.
CREATE OR REPLACE FUNCTION is_visible(job_id int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN job_id > 0; END';
SELECT 'function', id, priority FROM jobs WHERE EXISTS (SELECT FROM attempts WHERE job_id = jobs.id) AND is_visible(id)
ORDER BY priority, created LIMIT 3;
-- The wrong rows are deleted.
DELETE FROM jobs WHERE id IN (
  SELECT jobs.id FROM jobs JOIN attempts ON job_id = jobs.id WHERE is_visible(jobs.id) ORDER BY priority, created LIMIT 3);
SELECT 'deleted', job_id FROM attempts WHERE job_id NOT IN (SELECT id FROM jobs) ORDER BY job_id;
SELECT 'left join', jobs.id FROM jobs LEFT JOIN attempts ON job_id = jobs.id
WHERE is_visible(jobs.id) ORDER BY priority, created DESC LIMIT 4 OFFSET 1;
SELECT 'lateral', jobs.id, total FROM jobs, LATERAL (SELECT count(*) AS total FROM attempts WHERE job_id = jobs.id) AS counts
WHERE is_visible(jobs.id) ORDER BY priority, created LIMIT 4;
SELECT 'scalar', id, (SELECT max(id) FROM attempts WHERE job_id = jobs.id) FROM jobs
WHERE is_visible(id) ORDER BY priority, created LIMIT 4;
SELECT 'not exists', id FROM jobs WHERE NOT EXISTS (SELECT FROM attempts WHERE job_id = jobs.id) AND is_visible(id)
ORDER BY priority DESC, created LIMIT 4;
SELECT 'colocated', jobs.id FROM attempts JOIN jobs USING (id) WHERE is_visible(jobs.id) ORDER BY priority, created LIMIT 4;
SELECT 'disjunction', id FROM jobs WHERE (id IN (SELECT job_id FROM attempts) OR created > 2990) AND is_visible(id)
ORDER BY priority, created LIMIT 4;
