CREATE TABLE jobs (id int PRIMARY KEY, attempts int);
INSERT INTO jobs SELECT generate_series(1, 4), 0;
CREATE FUNCTION claim_job(job_id int) RETURNS int LANGUAGE sql AS 'UPDATE jobs SET attempts = attempts + 1 WHERE id = job_id RETURNING attempts';
SELECT id, claim_job(id) FROM jobs ORDER BY id LIMIT 2 FOR UPDATE;
SELECT array_agg(attempts ORDER BY id) FROM jobs;
