-- A trigger changes the primary key of a new row whose parent the statement has deleted.
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE);
INSERT INTO parents VALUES (1), (3);
-- Control.
WITH deleted AS (DELETE FROM parents WHERE id = 1) INSERT INTO children VALUES (5, 3), (6, 1);
CREATE FUNCTION renumber_child() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN UPDATE children SET id = id + 100 WHERE id = NEW.id; RETURN NULL; END';
CREATE TRIGGER "A" AFTER INSERT ON children FOR EACH ROW EXECUTE FUNCTION renumber_child();
WITH deleted AS (DELETE FROM parents WHERE id = 1) INSERT INTO children VALUES (5, 3), (6, 1);
SELECT * FROM children ORDER BY id;
-- The same without a primary key.
ALTER TABLE children DROP CONSTRAINT children_pkey;
WITH deleted AS (DELETE FROM parents WHERE id = 1) INSERT INTO children VALUES (5, 3), (6, 1);
-- The new row moves to another shard, and the action is ON UPDATE CASCADE.
DROP TABLE children;
CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON UPDATE CASCADE);
SELECT create_distributed_table('children', 'id') \gset
CREATE TRIGGER "A" AFTER INSERT ON children FOR EACH ROW EXECUTE FUNCTION renumber_child();
WITH updated AS (UPDATE parents SET id = 2 WHERE id = 1) INSERT INTO children VALUES (5, 3), (6, 1);
INSERT INTO children VALUES (7, 3), (8, 1);
SELECT * FROM children ORDER BY id;
