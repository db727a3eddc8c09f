-- The triggers, transition tables and keys of rows that move between partitions.
SET client_min_messages = warning;
CREATE SCHEMA movement;
GRANT ALL ON SCHEMA movement TO PUBLIC;
SET search_path = movement, public;
CREATE TABLE tasks (owner int, id int, state text, note text, size int GENERATED ALWAYS AS (length(note)) STORED,
                    PRIMARY KEY (owner, id, state)) PARTITION BY LIST (state);
CREATE TABLE steps (id int PRIMARY KEY, owner int, task_id int, state text);
CREATE TABLE calls (number serial PRIMARY KEY, task_id int, description text);
SELECT create_distributed_table('tasks', 'owner') \g /dev/null
CREATE TABLE open_tasks PARTITION OF tasks FOR VALUES IN ('new', 'open');
CREATE TABLE closed_tasks PARTITION OF tasks FOR VALUES IN ('done', 'failed') PARTITION BY LIST (state);
CREATE TABLE done_tasks PARTITION OF closed_tasks (note NOT NULL) FOR VALUES IN ('done');
CREATE TABLE failed_tasks PARTITION OF closed_tasks FOR VALUES IN ('failed');
CREATE INDEX ON tasks (note);
INSERT INTO tasks SELECT n, n, 'new', 'note ' || n FROM generate_series(1, 9) n;
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE row_id int := coalesce(OLD.id, NEW.id);
BEGIN
    INSERT INTO calls (task_id, description) VALUES (row_id, concat_ws(' ', TG_WHEN, TG_OP, TG_TABLE_NAME,
        OLD.state, NEW.state, NEW.note, ARRAY(SELECT state FROM tasks WHERE id = row_id),
        ARRAY(SELECT state FROM steps WHERE task_id = row_id)));
    RETURN coalesce(NEW, OLD);
END $$;
CREATE FUNCTION log_statement() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO calls (task_id, description) VALUES (0, concat_ws(' ', TG_WHEN, TG_OP, TG_TABLE_NAME));
    IF TG_WHEN = 'AFTER' AND TG_OP <> 'INSERT' THEN
        INSERT INTO calls (task_id, description) SELECT 0, 'old ' || o::text FROM old_rows o ORDER BY id;
    END IF;
    IF TG_WHEN = 'AFTER' AND TG_OP <> 'DELETE' THEN
        INSERT INTO calls (task_id, description) SELECT 0, 'new ' || n::text FROM new_rows n ORDER BY id;
    END IF;
    RETURN NULL;
END $$;
CREATE FUNCTION take_calls() RETURNS SETOF text LANGUAGE sql AS
    'WITH taken AS (DELETE FROM calls RETURNING *) SELECT task_id || '': '' || description FROM taken ORDER BY task_id, number';

-- A moved row has no AFTER UPDATE event.
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION log_row();
UPDATE tasks SET state = CASE id WHEN 1 THEN 'open' ELSE 'done' END WHERE id <= 3;
SELECT take_calls();
CREATE TRIGGER before_delete BEFORE DELETE ON open_tasks FOR EACH ROW EXECUTE FUNCTION log_row();
UPDATE tasks SET state = 'failed', owner = owner + 10 WHERE id IN (2, 4);
SELECT take_calls();

-- A BEFORE INSERT trigger does not see the old row.
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION log_row();
CREATE TRIGGER before_statement BEFORE INSERT OR UPDATE OR DELETE ON tasks EXECUTE FUNCTION log_statement();
CREATE TRIGGER inserted AFTER INSERT ON tasks REFERENCING NEW TABLE new_rows EXECUTE FUNCTION log_statement();
CREATE TRIGGER updated AFTER UPDATE ON tasks REFERENCING OLD TABLE old_rows NEW TABLE new_rows EXECUTE FUNCTION log_statement();
CREATE TRIGGER deleted AFTER DELETE ON tasks REFERENCING OLD TABLE old_rows EXECUTE FUNCTION log_statement();
CREATE TRIGGER leaf_statement BEFORE INSERT OR UPDATE ON done_tasks EXECUTE FUNCTION log_statement();
UPDATE tasks SET state = CASE id WHEN 2 THEN 'failed' ELSE 'done' END, owner = id WHERE id IN (1, 2, 4);
SELECT take_calls();
UPDATE closed_tasks SET state = 'failed' WHERE id = 1;
SELECT take_calls();
UPDATE closed_tasks SET state = 'new' WHERE id = 1;
UPDATE failed_tasks SET state = 'done' WHERE id = 1;
UPDATE tasks SET state = 'unknown' WHERE id = 1;
INSERT INTO tasks VALUES (1, 1, 'failed') ON CONFLICT (owner, id, state) DO UPDATE SET state = 'new';
WITH removed AS (DELETE FROM tasks WHERE id = 9) UPDATE tasks SET state = 'new' WHERE id = 1;
SELECT take_calls();
MERGE INTO tasks USING (VALUES (1, 'done'), (2, NULL), (5, 'open'), (9, 'new')) source (id, state) ON tasks.id = source.id
    WHEN MATCHED AND source.state IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET state = source.state
    WHEN NOT MATCHED THEN INSERT VALUES (id, id, state, 'merged');
SELECT take_calls();
MERGE INTO tasks USING (VALUES (1)) source (id) ON tasks.id = source.id WHEN MATCHED THEN UPDATE SET state = 'new';
SELECT take_calls();

-- The results of the triggers decide what is checked, stored, returned and counted.
CREATE FUNCTION rewrite_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF coalesce(NEW.note, OLD.note) = 'skip ' || TG_OP THEN RETURN NULL; END IF;
    IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
    IF NEW.note = 'reroute' THEN NEW.state := 'new'; END IF;
    IF NEW.note IS NULL THEN NEW.note := 'filled'; NEW.owner := NEW.owner + 20; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER rewrite_row BEFORE INSERT OR DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION rewrite_row();
UPDATE tasks SET note = CASE id WHEN 5 THEN 'skip DELETE' WHEN 6 THEN 'skip INSERT' END WHERE id IN (5, 6, 7);
DELETE FROM calls;
BEGIN;
UPDATE tasks SET state = 'done' FROM (VALUES ('joined')) source (label) WHERE id IN (5, 6, 7) RETURNING tasks.*, label, tasks.tableoid::regclass;
SELECT take_calls();
SELECT * FROM tasks WHERE note = 'filled';
SELECT * FROM tasks ORDER BY id;
ROLLBACK;
BEGIN;
MERGE INTO tasks USING generate_series(5, 7) source (id) ON tasks.id = source.id WHEN MATCHED THEN UPDATE SET state = 'done';
SELECT take_calls();
SELECT * FROM tasks ORDER BY id;
ROLLBACK;
UPDATE tasks SET state = 'done', note = 'reroute' WHERE id = 8;
INSERT INTO tasks VALUES (10, 10, 'done', 'reroute');
INSERT INTO tasks VALUES (10, 10, 'unknown', 'reroute');
UPDATE tasks SET state = 'done', owner = 3, id = 3 WHERE id = 8;

-- A BEFORE UPDATE trigger can cause the movement.
CREATE FUNCTION fail_task() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := 'failed'; RETURN NEW; END $$;
CREATE TRIGGER fail_task BEFORE UPDATE ON tasks FOR EACH ROW WHEN (NEW.note = 'error') EXECUTE FUNCTION fail_task();
UPDATE tasks SET note = 'error' WHERE id IN (3, 8);
SELECT take_calls();

-- The keys that reference a moved row have an update, after its other events.
ALTER TABLE steps ADD CONSTRAINT task_key FOREIGN KEY (owner, task_id, state) REFERENCES tasks ON UPDATE CASCADE ON DELETE CASCADE;
INSERT INTO steps SELECT id, owner, id, state FROM tasks WHERE id <> 6;
UPDATE tasks SET state = 'done' WHERE id IN (1, 7);
SELECT take_calls();
MERGE INTO tasks USING (VALUES (1), (3)) source (id) ON tasks.id = source.id
    WHEN MATCHED AND source.id = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET state = 'new';
SELECT take_calls();
SELECT * FROM steps ORDER BY id;
ALTER TABLE steps DROP CONSTRAINT task_key, ADD FOREIGN KEY (owner, task_id, state) REFERENCES tasks ON DELETE CASCADE;
UPDATE tasks SET state = 'done' WHERE id = 1;
DROP TABLE steps;
CREATE TABLE steps (task_id int, state text);

-- A key of the new partition and a policy check the result of its triggers.
CREATE TABLE owners (id int PRIMARY KEY);
INSERT INTO owners SELECT generate_series(1, 29);
ALTER TABLE done_tasks ADD FOREIGN KEY (owner) REFERENCES owners;
UPDATE tasks SET state = 'done', note = NULL, owner = 10 WHERE id = 1;
CREATE ROLE movement_user;
CREATE FUNCTION is_allowed(text) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1 = current_setting(''app.note''); END';
GRANT ALL ON ALL TABLES IN SCHEMA movement TO PUBLIC;
GRANT ALL ON ALL SEQUENCES IN SCHEMA movement TO PUBLIC;
ALTER TABLE tasks ENABLE ROW LEVEL SECURITY;
CREATE POLICY notes ON tasks USING (true) WITH CHECK (is_allowed(note));
SET ROLE movement_user;
SET app.note = 'other';
UPDATE tasks SET state = 'done', note = NULL WHERE id = 1;
SET app.note = 'filled';
UPDATE tasks SET state = 'open', note = NULL WHERE id = 1;
UPDATE tasks SET state = 'done', note = NULL WHERE id = 1 RETURNING *;
RESET ROLE;
DELETE FROM calls;

-- Deferred triggers, and disabled ones.
DROP TRIGGER after_row ON tasks;
CREATE CONSTRAINT TRIGGER deferred_row AFTER INSERT OR UPDATE OR DELETE ON tasks INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_row();
UPDATE tasks SET state = 'open' WHERE id IN (1, 9);
SELECT take_calls();
SET session_replication_role = replica;
UPDATE tasks SET state = 'failed';
RESET session_replication_role;
SELECT take_calls();
SELECT * FROM tasks ORDER BY id;
DROP SCHEMA movement CASCADE;
DROP ROLE movement_user;
