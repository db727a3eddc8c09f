-- An AFTER row trigger sees the cascades of its own row and of earlier rows only.
SET client_min_messages = warning;
CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
SELECT create_distributed_table('parents', 'id') \g /dev/null
CREATE TABLE children (id int PRIMARY KEY, code int);
SELECT create_distributed_table('children', 'id') \g /dev/null
ALTER TABLE children ADD FOREIGN KEY (code) REFERENCES parents (code) ON DELETE CASCADE ON UPDATE CASCADE;
CREATE TABLE leaves (id int REFERENCES children ON DELETE SET NULL);
CREATE TABLE calls (id serial PRIMARY KEY, line text);
\set take_calls 'WITH d AS (DELETE FROM calls RETURNING *) SELECT line FROM d ORDER BY id'
CREATE FUNCTION record_counts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_NAME, TG_OP, pg_trigger_depth(),
    nullif(current_user, session_user), (SELECT count(*) FROM children WHERE code > 0), (SELECT count(id) FROM leaves)));
  RETURN coalesce(NEW, OLD);
END $$;
INSERT INTO parents SELECT n, n FROM generate_series(1, 30) n;
INSERT INTO children TABLE parents;
INSERT INTO leaves SELECT id FROM children;
CREATE TRIGGER filtered AFTER DELETE ON parents FOR EACH ROW WHEN (old.id < 0) EXECUTE FUNCTION record_counts();
DELETE FROM parents WHERE id <= 3;
CREATE TRIGGER "Early" AFTER UPDATE OR DELETE ON parents FOR EACH ROW EXECUTE FUNCTION record_counts();
CREATE TRIGGER late AFTER UPDATE OR DELETE ON parents FOR EACH ROW EXECUTE FUNCTION record_counts();
CREATE TRIGGER a BEFORE UPDATE OR DELETE ON children EXECUTE FUNCTION record_counts();
CREATE TRIGGER b BEFORE DELETE ON children FOR EACH ROW EXECUTE FUNCTION record_counts();
CREATE TRIGGER c AFTER DELETE ON children FOR EACH ROW EXECUTE FUNCTION record_counts();
CREATE TRIGGER d AFTER UPDATE OR DELETE ON children EXECUTE FUNCTION record_counts();
DELETE FROM parents WHERE id <= 6;
:take_calls;
UPDATE parents SET code = -code WHERE id <= 8;
UPDATE parents SET code = code WHERE id <= 8;
UPDATE parents SET code = -code, id = id + 100 WHERE id <= 8;
INSERT INTO parents VALUES (9, 0), (50, NULL), (10, 0) ON CONFLICT (id) DO UPDATE SET code = -parents.code;
DELETE FROM parents WHERE id IN (50, 51);
:take_calls;
WITH d AS (DELETE FROM parents WHERE id = 11) DELETE FROM parents WHERE id = 12;
:take_calls;
TABLE children ORDER BY id;

-- The BEFORE triggers of a cascade run as the table's owner, and the AFTER triggers as the caller.
CREATE ROLE cascade_owner;
CREATE ROLE cascade_client;
GRANT ALL ON parents, children, leaves, calls, calls_id_seq TO PUBLIC;
ALTER TABLE children OWNER TO cascade_owner;
SET ROLE cascade_client;
DELETE FROM parents WHERE id = 13;
UPDATE parents SET code = -code WHERE id = 14;
RESET ROLE;
:take_calls;

-- Referencing values are checked after the cascades of all rows.
CREATE TABLE nodes (id int PRIMARY KEY, parent_id int);
SELECT create_distributed_table('nodes', 'id') \g /dev/null
ALTER TABLE nodes ADD FOREIGN KEY (parent_id) REFERENCES nodes ON UPDATE CASCADE ON DELETE CASCADE;
INSERT INTO nodes SELECT n, nullif(n - 1, 0) FROM generate_series(1, 6) n;
CREATE TRIGGER late AFTER UPDATE OR DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION record_counts();
UPDATE nodes SET id = id + 10;
UPDATE nodes SET id = id + 10, parent_id = 99;
DELETE FROM nodes WHERE id IN (13, 15);
TABLE nodes ORDER BY id;
:take_calls;
DROP TABLE parents, children, leaves, calls, nodes;
DROP FUNCTION record_counts;
DROP ROLE cascade_owner, cascade_client;
