-- UPDATE of the distribution column: tables without a key, NULL, constraints and savepoints.
SET client_min_messages = warning;
DROP TABLE IF EXISTS visits;
CREATE TABLE visits (site int CHECK (site < 500), count int);
SELECT create_distributed_table('visits', 'site') \g /dev/null
INSERT INTO visits SELECT n % 40, n FROM generate_series(1, 5000) AS n;
UPDATE visits SET site = nullif(site + 1, 7), count = count + site;
SELECT count(*), count(site), sum(site), sum(count) FROM visits;
UPDATE visits SET site = site * 20;
UPDATE visits SET site = 99 WHERE site IS NULL AND count = 12 RETURNING count + 1, *;
UPDATE visits SET site = 1 WHERE site = 400 RETURNING *;
BEGIN;
UPDATE visits SET site = 100 WHERE site = 99;
SAVEPOINT moved;
UPDATE visits SET site = site + 1;
ROLLBACK TO moved;
UPDATE visits SET site = site + 2 WHERE site = 100;
COMMIT;
SELECT * FROM visits WHERE site = 102;
SELECT count(*), count(site), sum(site), sum(count) FROM visits;
DROP TABLE visits;
