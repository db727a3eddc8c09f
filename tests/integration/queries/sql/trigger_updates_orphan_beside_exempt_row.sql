CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int PRIMARY KEY, parent_id int, note text);
INSERT INTO children VALUES (1, 7, 'old');
ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID;
CREATE FUNCTION merge_child() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE children SET note = NEW.note WHERE parent_id = NEW.parent_id;
  RETURN NULL; END $$;
-- This name precedes that of the foreign key's trigger.
CREATE TRIGGER "Merge" AFTER INSERT ON children FOR EACH ROW EXECUTE FUNCTION merge_child();
INSERT INTO children VALUES (2, 7, 'new');
TABLE children;
