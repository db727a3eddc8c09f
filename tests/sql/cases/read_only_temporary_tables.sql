-- Checks that a read-only transaction can write temporary tables, and no others.
SET client_min_messages = warning;
DROP TABLE IF EXISTS jobs;
CREATE TABLE jobs (job_id integer PRIMARY KEY);
INSERT INTO jobs VALUES (1), (2);
CREATE TEMPORARY TABLE drafts (draft_id serial PRIMARY KEY, job_id integer);
CREATE TEMPORARY VIEW all_jobs AS TABLE jobs;
SET default_transaction_read_only = on;
INSERT INTO drafts (job_id) SELECT job_id FROM jobs ORDER BY 1;
UPDATE drafts SET job_id = drafts.job_id + 10 FROM jobs WHERE jobs.job_id = drafts.job_id;
DELETE FROM drafts WHERE draft_id = 1;
SELECT setval('drafts_draft_id_seq', 7);
COPY drafts (job_id) FROM STDIN;
3
\.
SELECT * FROM drafts ORDER BY 1 FOR UPDATE;
DELETE FROM all_jobs;
SELECT * FROM jobs FOR SHARE;
WITH deleted AS (DELETE FROM jobs RETURNING job_id) INSERT INTO drafts (job_id) TABLE deleted;
TRUNCATE drafts;
RESET default_transaction_read_only;
DROP TABLE jobs, drafts CASCADE;
