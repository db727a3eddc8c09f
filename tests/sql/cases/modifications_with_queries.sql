-- Upserts, sequences and row relocation together with joins, subqueries and WITH.
SET client_min_messages = warning;
DROP TABLE IF EXISTS parcels, routes;
CREATE TABLE parcels (depot int, id serial, weight int, PRIMARY KEY (depot, id));
CREATE TABLE routes (source int PRIMARY KEY, target int);
SELECT create_distributed_table('parcels', 'depot') \g /dev/null
SELECT create_distributed_table('routes', 'source') \g /dev/null
INSERT INTO parcels (depot, weight) SELECT n, 10 * n FROM generate_series(1, 8) AS n;
INSERT INTO routes SELECT n, n + 1 FROM generate_series(1, 6) AS n;
UPDATE parcels SET depot = target FROM routes WHERE source = depot;
UPDATE parcels SET depot = target + 20 FROM routes WHERE source = depot AND id = 1 RETURNING *;
UPDATE parcels SET depot = (SELECT target FROM routes WHERE source = depot) WHERE id IN (2, 3);
WITH moved AS (UPDATE parcels SET depot = depot + 100 WHERE id > 5 RETURNING depot, weight) SELECT * FROM moved ORDER BY 1, 2;
WITH moved AS (UPDATE parcels SET depot = depot + 100 WHERE id = 4) SELECT sum(depot) FROM parcels;
SELECT * FROM parcels ORDER BY id;
SELECT id FROM parcels WHERE depot = 105;
WITH written AS (INSERT INTO routes VALUES (1, 50), (7, 70) ON CONFLICT (source) DO UPDATE SET target = excluded.target RETURNING *) SELECT * FROM written ORDER BY 1;
WITH written AS (INSERT INTO routes VALUES (1, 51), (8, 80) ON CONFLICT DO NOTHING RETURNING *) SELECT * FROM written UNION ALL SELECT * FROM routes WHERE source = 1 ORDER BY 1;
WITH added AS (INSERT INTO parcels (depot) VALUES (1) RETURNING id) INSERT INTO routes SELECT id, nextval('parcels_id_seq') FROM added RETURNING *;
INSERT INTO routes VALUES (30, nextval('parcels_id_seq')) RETURNING *;
WITH failing AS (INSERT INTO routes VALUES (1, 1)) INSERT INTO parcels (depot) VALUES (77);
SELECT count(*) FROM parcels WHERE depot = 77;
BEGIN;
SAVEPOINT attempt;
WITH removed AS (DELETE FROM routes RETURNING *) UPDATE parcels SET weight = 1 / (source - 5) FROM removed WHERE depot = source;
ROLLBACK TO attempt;
COMMIT;
SELECT * FROM routes ORDER BY 1;
DROP TABLE parcels, routes;
