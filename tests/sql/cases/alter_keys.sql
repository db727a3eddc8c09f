-- Indexes and foreign keys follow their columns.
SET client_min_messages = warning;
CREATE TABLE parents (id int PRIMARY KEY, code text, label text);
CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents);
SELECT create_distributed_table('parents', 'id') \g /dev/null
SELECT create_distributed_table('children', 'id') \g /dev/null
INSERT INTO parents VALUES (1, 'a', 'A'), (2, 'b', 'B');
INSERT INTO children VALUES (1, 1);
ALTER TABLE parents ADD rank int DEFAULT 5, ADD UNIQUE (code);
CREATE UNIQUE INDEX parents_label ON parents (lower(label), rank) WHERE label <> '';
ALTER TABLE parents RENAME label TO title;
INSERT INTO parents VALUES (3, 'c', 'a');
DELETE FROM parents WHERE id = 2;
INSERT INTO parents VALUES (3, 'b', 'b');
ALTER TABLE children ADD code text DEFAULT 'z' REFERENCES parents (code);
ALTER TABLE children ADD code text DEFAULT 'b' REFERENCES parents (code);
DELETE FROM parents WHERE id = 3;
ALTER TABLE parents DROP CONSTRAINT parents_code_key;
ALTER TABLE parents DROP code;
ALTER TABLE parents DROP code CASCADE, DROP title;
DROP INDEX parents_label;
ALTER TABLE parents ALTER id TYPE bigint;
ALTER TABLE children ALTER parent_id TYPE bigint USING parent_id + 100;
ALTER TABLE parents RENAME TO owners;
INSERT INTO children VALUES (2, 9);
ALTER TABLE children RENAME CONSTRAINT children_parent_id_fkey TO owner_key;
ALTER TABLE children ALTER CONSTRAINT owner_key DEFERRABLE INITIALLY DEFERRED;
BEGIN;
INSERT INTO children VALUES (2, 9);
INSERT INTO owners VALUES (9);
COMMIT;
ALTER TABLE owners DROP CONSTRAINT parents_pkey;
ALTER TABLE children DROP CONSTRAINT owner_key;
DROP TABLE owners;
DROP TABLE children;
