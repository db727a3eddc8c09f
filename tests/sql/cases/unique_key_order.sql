-- A row can take another row's unique key only after that row has changed.
SET client_min_messages = warning;
DROP TABLE IF EXISTS seats, seat_pairs;
CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, label text, UNIQUE (id, label));
SELECT create_distributed_table('seats', 'id') \g /dev/null
CREATE TABLE seat_pairs (id int, other_id int);
INSERT INTO seats SELECT n, n, 'x' FROM generate_series(1, 4) n;
INSERT INTO seat_pairs VALUES (1, 2), (2, 1), (3, 4), (4, 3);
\set VERBOSITY sqlstate
-- No order of the rows permits an exchange.
UPDATE seats SET code = other_id FROM seat_pairs WHERE seats.id = seat_pairs.id;
UPDATE seats SET code = (SELECT other_id FROM seat_pairs WHERE id = seats.id);
UPDATE seats SET id = other_id FROM seat_pairs WHERE seats.id = seat_pairs.id;
WITH changed AS (UPDATE seats SET code = code % 4 + 1 RETURNING id) SELECT count(*) FROM changed;
WITH changed AS (UPDATE seats SET id = id % 4 + 1 RETURNING id) SELECT count(*) FROM changed;
UPDATE seats SET id = id + 10, code = 5 - code RETURNING id;
-- Each key by itself has a valid order, but they contradict each other.
UPDATE seats SET id = seats.id - 1, code = code + 1 FROM seat_pairs WHERE seats.id = seat_pairs.id;
\set VERBOSITY default
UPDATE seats SET id = 3 - id WHERE id < 3;
-- One table is updated in the order of its keys.
UPDATE seats SET id = id + 1 WHERE id > 2;
UPDATE seats SET code = code + 1 WHERE id > 2;
BEGIN;
UPDATE seats SET id = id - 1, code = code - 1;
SELECT * FROM seats ORDER BY id;
ROLLBACK;
-- ON CONFLICT follows its input.
INSERT INTO seats VALUES (1, 2), (2, 1) ON CONFLICT (id) DO UPDATE SET code = excluded.code;
INSERT INTO seats VALUES (1, 2), (2, 9) ON CONFLICT (id) DO UPDATE SET code = excluded.code;
INSERT INTO seats VALUES (8, 2), (2, 9) ON CONFLICT (id) DO UPDATE SET code = excluded.code;
INSERT INTO seats VALUES (2, 1), (9, 2) ON CONFLICT (code) DO UPDATE SET id = excluded.id;
INSERT INTO seats VALUES (2, 9), (1, 2) ON CONFLICT (id) DO UPDATE SET code = excluded.code;
INSERT INTO seats VALUES (9, 4), (4, 3) ON CONFLICT (code) DO UPDATE SET id = excluded.id;
SELECT * FROM seats ORDER BY id;
-- A join can visit the rows in any order.
TRUNCATE seats;
INSERT INTO seats SELECT n, n, 'x' FROM generate_series(1, 4) n;
UPDATE seats SET code = code - 1 FROM seat_pairs WHERE seats.id = seat_pairs.id;
WITH removed AS (DELETE FROM seats RETURNING *)
INSERT INTO seats SELECT id + 10, code FROM removed;
SELECT * FROM seats ORDER BY id;
DROP TABLE seats, seat_pairs;
-- The rows' keys do not have the order of insertion.
CREATE TABLE ranks (id int UNIQUE, code int UNIQUE);
SELECT create_distributed_table('ranks', 'id') \g /dev/null
INSERT INTO ranks SELECT n, n FROM generate_series(1, 40) n;
UPDATE ranks SET id = id - 1;
UPDATE ranks SET code = code - 1;
SELECT min(id), max(id), min(code), max(code) FROM ranks;
\set VERBOSITY sqlstate
UPDATE ranks SET id = 39 - id;
UPDATE ranks SET code = 39 - code;
DROP TABLE ranks;
