SET client_min_messages = warning;
CREATE TABLE jobs (job_id int PRIMARY KEY, queue_id int, priority int);
SELECT create_distributed_table('jobs', 'job_id') \gset
CREATE INDEX ON jobs (queue_id, priority);
INSERT INTO jobs SELECT id, nullif(id / 6, 9), id % 6 / 2 FROM generate_series(1, 59) AS id;
-- PostgreSQL then uses the indexes that it would for large tables.
SELECT set_config(name, 'off', false) FROM pg_settings
WHERE name IN ('enable_sort', 'enable_hashagg', 'enable_seqscan') \g /dev/null
CREATE SEQUENCE calls;
CREATE FUNCTION describe_query(query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  result text;
BEGIN
  PERFORM setval('calls', 1, false);
  EXECUTE format('SELECT string_agg(item::text, '' '') FROM (%s) AS item',
                 replace(query, '@', $q$FROM jobs WHERE nextval('calls') > 0$q$)) INTO result;
  RETURN format('%s calls: %s', nextval('calls') - 1, result);
END $$;
SELECT describe_query(query) FROM unnest(ARRAY[
  'SELECT job_id @ GROUP BY job_id ORDER BY job_id LIMIT 1',
  'SELECT job_id, priority, count(*) @ GROUP BY job_id ORDER BY job_id DESC LIMIT 2',
  'SELECT queue_id, sum(job_id), count(DISTINCT priority) @ GROUP BY queue_id ORDER BY queue_id LIMIT 2',
  'SELECT queue_id, sum(job_id) @ GROUP BY queue_id ORDER BY queue_id DESC LIMIT 20',
  'SELECT queue_id, priority @ GROUP BY queue_id, priority HAVING sum(job_id) > 30 ORDER BY 1 LIMIT 2',
  'SELECT queue_id @ GROUP BY queue_id ORDER BY queue_id OFFSET 1 FETCH FIRST 1 ROW WITH TIES',
  'SELECT queue_id @ GROUP BY queue_id ORDER BY sum(job_id) DESC LIMIT 1',
  'SELECT queue_id @ AND job_id + 0 < 0 GROUP BY queue_id HAVING false ORDER BY queue_id LIMIT 1',
  'SELECT DISTINCT queue_id @ ORDER BY queue_id LIMIT 3',
  'SELECT min(job_id) @',
  'SELECT max(job_id) @ AND priority + 0 * random() = 0',
  'SELECT row_number() OVER (ORDER BY job_id) @ ORDER BY job_id LIMIT 1',
  'SELECT lead(job_id, 2) OVER (ORDER BY job_id ROWS CURRENT ROW) @ LIMIT 3',
  'SELECT rank() OVER (PARTITION BY queue_id ORDER BY priority) @ LIMIT 7',
  'SELECT count(*) OVER (PARTITION BY queue_id) @ LIMIT 6',
  'SELECT sum(priority) OVER (PARTITION BY queue_id ORDER BY priority RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) @ LIMIT 14',
  'SELECT last_value(priority) OVER (ORDER BY queue_id, priority GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) @ LIMIT 4',
  'SELECT count(*) OVER (ORDER BY queue_id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES) @ LIMIT 6',
  'SELECT cume_dist() OVER (PARTITION BY queue_id ORDER BY priority) @ LIMIT 6',
  'SELECT lag(priority) OVER (PARTITION BY queue_id ORDER BY priority) @ LIMIT 100']) AS query;
