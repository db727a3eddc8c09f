-- A trigger that precedes the key check repairs or deletes its own row. Two such rows have the same missing key.
CREATE TABLE parents (id int PRIMARY KEY);
INSERT INTO parents VALUES (1);
CREATE TABLE repaired (id int PRIMARY KEY, parent_id int REFERENCES parents);
CREATE FUNCTION repair_row() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN UPDATE repaired SET parent_id = 1 WHERE id = NEW.id; RETURN NULL; END';
CREATE TRIGGER "A" AFTER INSERT ON repaired FOR EACH ROW EXECUTE FUNCTION repair_row();
-- Control.
INSERT INTO repaired VALUES (1, 7), (2, 8);
INSERT INTO repaired VALUES (3, 7), (4, 7);
SELECT count(*) FROM repaired;
CREATE TABLE deleted (id int PRIMARY KEY, parent_id int REFERENCES parents);
CREATE FUNCTION delete_row() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM deleted WHERE id = NEW.id; RETURN NULL; END';
CREATE TRIGGER "A" AFTER INSERT ON deleted FOR EACH ROW EXECUTE FUNCTION delete_row();
-- Control.
INSERT INTO deleted VALUES (1, 7), (2, 7);
SELECT 'control';
BEGIN;
ALTER TABLE deleted ADD note text;
INSERT INTO deleted VALUES (1, 7), (2, 7);
SELECT 'after DDL';
COMMIT;
