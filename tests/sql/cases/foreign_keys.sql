SET client_min_messages = warning;
DROP TABLE IF EXISTS fk_parent, fk_child, fk_pair, fk_use, fk_tree, fk_bad CASCADE;
CREATE TABLE fk_parent (id int PRIMARY KEY, label text, amount numeric);
SELECT create_distributed_table('fk_parent', 'id') \g /dev/null
CREATE TABLE fk_bad (a int REFERENCES fk_missing);
CREATE TABLE fk_bad (a text REFERENCES fk_parent);
CREATE TABLE fk_bad (a numeric REFERENCES fk_parent);
CREATE TABLE fk_bad (a text REFERENCES fk_parent (label));
CREATE TABLE fk_bad (a int REFERENCES fk_parent (missing));
CREATE TABLE fk_bad (a int, b int, FOREIGN KEY (a, b) REFERENCES fk_parent);
CREATE TABLE fk_bad (a int, b int, FOREIGN KEY (a, b) REFERENCES fk_parent (id, id));
CREATE TABLE fk_bad (a int REFERENCES fk_bad);
CREATE TABLE fk_bad (a int REFERENCES fk_parent NOT DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE fk_bad (a int, b int, FOREIGN KEY (a) REFERENCES fk_parent ON DELETE SET NULL (b));
CREATE TABLE fk_bad (a int CONSTRAINT k REFERENCES fk_parent CONSTRAINT k REFERENCES fk_parent);
CREATE TABLE fk_bad (a int UNIQUE DEFERRABLE REFERENCES fk_bad (a));
CREATE TABLE fk_bad (a int GENERATED ALWAYS AS (1) STORED REFERENCES fk_parent ON UPDATE CASCADE);

CREATE TABLE fk_child (id int PRIMARY KEY, parent bigint REFERENCES fk_parent);
SELECT create_distributed_table('fk_child', 'id') \g /dev/null
INSERT INTO fk_parent SELECT n, 'p' || n FROM generate_series(1, 600) AS n;
INSERT INTO fk_child VALUES (1, 1), (2, NULL), (3, 1);
INSERT INTO fk_child VALUES (4, 0) RETURNING id;
INSERT INTO fk_child VALUES (4, 5000000000);
INSERT INTO fk_child SELECT 10 + n, n FROM generate_series(2, 601) AS n;
INSERT INTO fk_child SELECT 10 + n, n FROM generate_series(2, 500) AS n;
COPY fk_child FROM STDIN;
5	2
6	-1
\.
INSERT INTO fk_child VALUES (1, -1) ON CONFLICT DO NOTHING;
INSERT INTO fk_child VALUES (1, -1) ON CONFLICT (id) DO UPDATE SET parent = excluded.parent;
INSERT INTO fk_child VALUES (7, -1) ON CONFLICT (id) DO UPDATE SET parent = 1;
UPDATE fk_child SET parent = -1 WHERE id = 2;
UPDATE fk_child SET parent = 2, id = 8 WHERE id = 2 RETURNING *;
UPDATE fk_parent SET id = id, label = 'same key' WHERE id = 1;
UPDATE fk_parent SET id = 0 WHERE id = 1;
INSERT INTO fk_parent VALUES (1) ON CONFLICT (id) DO UPDATE SET label = 'again';
DELETE FROM fk_parent WHERE id = 1;
DELETE FROM fk_parent WHERE id >= 500;
DELETE FROM fk_parent WHERE id > 500;
WITH parent AS (INSERT INTO fk_parent VALUES (0)) INSERT INTO fk_child VALUES (9, 0);
WITH child AS (INSERT INTO fk_child VALUES (10, -5)) SELECT 1;
WITH child AS (DELETE FROM fk_child WHERE id = 9) DELETE FROM fk_parent WHERE id = 0;
SELECT count(*), sum(parent) FROM fk_child;
TRUNCATE fk_parent;
DROP TABLE fk_parent;
BEGIN;
TRUNCATE fk_parent CASCADE;
SELECT count(*) FROM fk_child;
INSERT INTO fk_child VALUES (1, 1);
ROLLBACK;
BEGIN;
DROP TABLE fk_parent CASCADE;
INSERT INTO fk_child VALUES (0, -1);
ROLLBACK;
DROP TABLE fk_child;

-- Cascades where one key replaces another.
CREATE TABLE fk_child (id int, parent int REFERENCES fk_parent ON UPDATE CASCADE ON DELETE CASCADE);
SELECT create_distributed_table('fk_child', 'parent') \g /dev/null
TRUNCATE fk_parent, fk_child;
INSERT INTO fk_parent SELECT generate_series(1, 500);
INSERT INTO fk_child SELECT id, id FROM fk_parent;
UPDATE fk_parent SET id = id - 1;
SELECT id - parent, count(*) FROM fk_child GROUP BY 1;
DELETE FROM fk_parent WHERE id > 2;
SELECT * FROM fk_child ORDER BY 1;
DROP TABLE fk_child;
DELETE FROM fk_parent;

-- An array key takes one statement for each value.
CREATE TABLE fk_bad (path int[] PRIMARY KEY);
CREATE TABLE fk_child (id int, path int[] REFERENCES fk_bad ON UPDATE CASCADE);
INSERT INTO fk_bad SELECT ARRAY[n] FROM generate_series(1, 12) AS n;
INSERT INTO fk_child SELECT path[1], path FROM fk_bad;
UPDATE fk_bad SET path = ARRAY[path[1] - 1];
SELECT * FROM fk_child ORDER BY 1;
INSERT INTO fk_child VALUES (1, '{1}'), (2, '{1,2}');
DROP TABLE fk_child, fk_bad;

CREATE TABLE fk_pair (a int, b text, PRIMARY KEY (a, b));
SELECT create_distributed_table('fk_pair', 'b') \g /dev/null
INSERT INTO fk_pair VALUES (0, 'default'), (1, 'x'), (2, 'x'), (2, 'y'), (3, 'z');
CREATE TABLE fk_use (id int PRIMARY KEY, a int DEFAULT 0, b varchar(9) DEFAULT 'default');
SELECT create_distributed_table('fk_use', 'id') \g /dev/null
INSERT INTO fk_use VALUES (1, 1, 'x'), (2, 2, 'y'), (3, 9, NULL), (4, NULL, NULL), (5, 3, 'z');
ALTER TABLE fk_use ADD FOREIGN KEY (b, a) REFERENCES fk_pair (b, a) MATCH FULL;
BEGIN;
ALTER TABLE fk_use ADD FOREIGN KEY (b, a) REFERENCES fk_pair (b, a) MATCH FULL NOT VALID;
UPDATE fk_use SET id = 6 WHERE id = 4;
INSERT INTO fk_use VALUES (7, 1, NULL);
ROLLBACK;
BEGIN;
ALTER TABLE fk_use ADD FOREIGN KEY (a, b) REFERENCES fk_pair ON DELETE SET NULL (a) ON UPDATE SET NULL;
DELETE FROM fk_pair WHERE b = 'x';
UPDATE fk_pair SET a = 5 WHERE b = 'y';
SELECT * FROM fk_use ORDER BY 1;
INSERT INTO fk_use VALUES (7, 3, 'z'), (8, 3, 'y');
ROLLBACK;
BEGIN;
ALTER TABLE fk_use ADD FOREIGN KEY (a, b) REFERENCES fk_pair ON DELETE SET DEFAULT ON UPDATE CASCADE;
DELETE FROM fk_pair WHERE a = 1;
UPDATE fk_pair SET b = b || '2' WHERE a > 1;
SELECT * FROM fk_use ORDER BY 1;
SAVEPOINT s;
UPDATE fk_pair SET b = 'far too long' WHERE a = 3;
ROLLBACK TO s;
DELETE FROM fk_pair WHERE a = 0;
ROLLBACK;

CREATE TABLE fk_tree (id int PRIMARY KEY, parent int REFERENCES fk_tree ON DELETE CASCADE ON UPDATE CASCADE);
SELECT create_distributed_table('fk_tree', 'id') \g /dev/null
INSERT INTO fk_tree SELECT n, greatest(n / 2, 1) FROM generate_series(200, 1, -1) AS n;
UPDATE fk_tree SET id = -id WHERE id <= 3;
DELETE FROM fk_tree WHERE id = -2;
SELECT count(*), sum(id), sum(parent) FROM fk_tree;
TRUNCATE fk_tree;
DROP TABLE fk_tree, fk_use, fk_pair, fk_parent;
