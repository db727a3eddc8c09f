-- GENERATED ALWAYS AS ... STORED.
SET client_min_messages = warning;
CREATE TABLE lines (id serial PRIMARY KEY, price int, total bigint GENERATED ALWAYS AS (price * quantity) STORED CHECK (total < 1000), quantity int DEFAULT 1, code text GENERATED ALWAYS AS ('L' || id::text) STORED UNIQUE);
SELECT create_distributed_table('lines', 'id') \g /dev/null
INSERT INTO lines (price) VALUES (5) RETURNING *;
INSERT INTO lines VALUES (DEFAULT, 6, DEFAULT, 2), (DEFAULT, 7, DEFAULT, 3) RETURNING *;
INSERT INTO lines (price, quantity) SELECT 8, 4 RETURNING *;
INSERT INTO lines (id, total) VALUES (10, 1);
INSERT INTO lines (id, price) VALUES (10, 1000);
INSERT INTO lines (id, price) VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET quantity = excluded.total RETURNING *;
UPDATE lines SET total = 1;
UPDATE lines SET total = DEFAULT, price = price + 1 WHERE id = 2 RETURNING *;
UPDATE lines SET id = 30, quantity = (SELECT max(quantity) FROM lines l WHERE l.id < lines.id) WHERE id = 3 RETURNING *;
UPDATE lines SET quantity = 500;
SELECT id FROM lines WHERE code = 'L30';
COPY lines FROM STDIN;
40	2	2
\.
ALTER TABLE lines ADD doubled int GENERATED ALWAYS AS (price * 2) STORED;
ALTER TABLE lines RENAME price TO cost;
UPDATE lines SET cost = 3 WHERE id = 40;
SELECT * FROM lines ORDER BY id;
ALTER TABLE lines ADD wrong bigint GENERATED ALWAYS AS (total) STORED;
ALTER TABLE lines ADD wrong float8 GENERATED ALWAYS AS (random()) STORED;
ALTER TABLE lines ADD wrong int GENERATED ALWAYS AS ((SELECT 1)) STORED;
ALTER TABLE lines ALTER cost TYPE bigint;
ALTER TABLE lines ALTER total TYPE int USING 1;
ALTER TABLE lines ALTER total SET DEFAULT 1;
ALTER TABLE lines ALTER total TYPE numeric(6, 1), ALTER doubled DROP EXPRESSION;
ALTER TABLE lines ALTER doubled DROP EXPRESSION;
DELETE FROM lines WHERE id <> 40;
UPDATE lines SET cost = 4 RETURNING *;
COPY lines TO STDOUT;
ALTER TABLE lines DROP quantity;
ALTER TABLE lines DROP quantity CASCADE;
SELECT * FROM lines;
DROP TABLE lines;
