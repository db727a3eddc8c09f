-- Checks that a read-only transaction can change temporary tables and sequences, and no others.
CREATE TABLE lasting (id int PRIMARY KEY);
SELECT create_distributed_table('lasting', 'id') \g /dev/null
INSERT INTO lasting VALUES (1), (2);
CREATE TEMP TABLE scratch (id serial PRIMARY KEY, amount int);
CREATE TEMP VIEW lasting_view AS SELECT * FROM lasting;
SET default_transaction_read_only = on;
INSERT INTO scratch (amount) SELECT 0 FROM lasting;
UPDATE scratch SET amount = lasting.id FROM lasting WHERE lasting.id = scratch.id;
SELECT setval('scratch_id_seq', 10);
COPY scratch (amount) FROM STDIN;
7
\.
DELETE FROM scratch WHERE id = 1;
SELECT * FROM scratch ORDER BY id FOR UPDATE;
SELECT * FROM scratch, lasting FOR UPDATE;
DELETE FROM lasting_view;
WITH removed AS (DELETE FROM lasting RETURNING id) INSERT INTO scratch (amount) SELECT id FROM removed;
RESET default_transaction_read_only;
DROP VIEW lasting_view;
DROP TABLE lasting;
