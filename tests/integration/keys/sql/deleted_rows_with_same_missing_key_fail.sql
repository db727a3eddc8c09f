-- A trigger that precedes the key check deletes its own row. Two such rows have the same missing key.
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int, parent_id int REFERENCES parents);
INSERT INTO parents VALUES (3);
CREATE FUNCTION remove_child() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM children WHERE id = NEW.id; RETURN NULL; END';
CREATE TRIGGER "A" AFTER INSERT ON children FOR EACH ROW EXECUTE FUNCTION remove_child();
-- Control.
INSERT INTO children VALUES (6, 8), (7, 9);
INSERT INTO children VALUES (6, 9), (7, 9);
SELECT count(*) FROM children;
-- The other columns are NULL, dropped, or of types without equality.
CREATE TYPE size AS ENUM ('small');
ALTER TABLE children ADD obsolete int, ADD document json DEFAULT '{"a":  1}', ADD note text,
  ADD code char(4) DEFAULT 'a', ADD ratio real DEFAULT 0.1, ADD sizes size[] DEFAULT '{small}';
ALTER TABLE children DROP obsolete;
INSERT INTO children VALUES (6, 9), (7, 9);
-- A row that remains is checked before the cascade that would delete it.
ALTER TABLE children DROP CONSTRAINT children_parent_id_fkey,
  ADD FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE;
CREATE OR REPLACE FUNCTION remove_child() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM children WHERE id = NEW.id AND id = 6; RETURN NULL; END';
WITH deleted AS (DELETE FROM parents) INSERT INTO children VALUES (6, 3), (7, 3);
INSERT INTO children VALUES (6, 9), (7, 9);
SELECT (SELECT count(*) FROM parents), count(*) FROM children;
