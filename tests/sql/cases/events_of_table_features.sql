-- Triggers and deferred events beside partitions, exclusion constraints, MERGE and materialized views.
SET client_min_messages = warning;
CREATE SCHEMA feature_events;
SET search_path = feature_events, public;
CREATE TABLE calls (number serial PRIMARY KEY, description text);
CREATE FUNCTION log_call() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO calls (description) VALUES (concat_ws(' ', TG_NAME, TG_OP, TG_TABLE_NAME, coalesce(NEW, OLD)));
    RETURN NULL;
END $$;
CREATE FUNCTION take_calls() RETURNS SETOF text LANGUAGE sql AS
    'WITH taken AS (DELETE FROM calls RETURNING *) SELECT description FROM taken ORDER BY number';

-- The triggers and keys of one partition apply only to its rows.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int, year int, account_id int, code int, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
SELECT create_distributed_table('entries', 'id') \g /dev/null
CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
CREATE TABLE entries_2 PARTITION OF entries FOR VALUES IN (2);
CREATE TABLE entries_3 PARTITION OF entries FOR VALUES IN (3);
INSERT INTO accounts VALUES (1);
ALTER TABLE entries_1 ADD CONSTRAINT first_key FOREIGN KEY (account_id) REFERENCES accounts DEFERRABLE;
ALTER TABLE entries_2 ADD CONSTRAINT second_key FOREIGN KEY (code) REFERENCES accounts DEFERRABLE;
ALTER TABLE entries_3 ADD CONSTRAINT third_key UNIQUE (id, code) DEFERRABLE;
CREATE TRIGGER first_trigger AFTER INSERT OR DELETE ON entries_1 FOR EACH ROW EXECUTE FUNCTION log_call();
CREATE CONSTRAINT TRIGGER second_trigger AFTER INSERT ON entries_2 DEFERRABLE FOR EACH ROW EXECUTE FUNCTION log_call();
INSERT INTO entries VALUES (1, 1, 1, 9), (2, 2, 9, 1), (3, 3, 9, 9);
SELECT take_calls();
INSERT INTO entries VALUES (4, 3, 9, 9), (5, 1, 9, 1);
UPDATE entries SET year = 1 WHERE id = 3;
UPDATE entries SET year = 3 WHERE id = 1;
SELECT take_calls();
BEGIN;
SET CONSTRAINTS first_key, second_key, third_key, second_trigger DEFERRED;
INSERT INTO entries_1 VALUES (6, 1, 6, 7);
INSERT INTO entries_2 VALUES (7, 2, 6, 7);
SELECT take_calls();
SAVEPOINT pending;
TRUNCATE entries;
ROLLBACK TO pending;
DROP TABLE entries_2;
ROLLBACK TO pending;
INSERT INTO accounts VALUES (6);
SET CONSTRAINTS first_key, second_key IMMEDIATE;
ROLLBACK TO pending;
INSERT INTO accounts VALUES (7);
SET CONSTRAINTS first_key, second_key IMMEDIATE;
ROLLBACK TO pending;
INSERT INTO accounts VALUES (6), (7);
CREATE TABLE entries_4 PARTITION OF entries FOR VALUES IN (4);
COMMIT;
SELECT take_calls();
CREATE TABLE codes (id int, year int, code int) PARTITION BY LIST (year);
SELECT create_distributed_table('codes', 'code') \g /dev/null
CREATE TABLE codes_1 PARTITION OF codes (UNIQUE (code) INITIALLY DEFERRED) FOR VALUES IN (1);
INSERT INTO codes_1 VALUES (1, 1, 1), (2, 1, 1);
BEGIN;
SET CONSTRAINTS second_trigger DEFERRED;
INSERT INTO codes_1 VALUES (1, 1, 1), (2, 1, 1);
INSERT INTO entries_2 VALUES (8, 2, 1, 1);
COMMIT;

-- A trigger can resolve an overlap before a deferrable exclusion constraint is checked.
CREATE TABLE bookings (id int PRIMARY KEY, first_day int, last_day int,
                       CONSTRAINT no_overlap EXCLUDE USING gist (int4range(first_day, last_day) WITH &&) DEFERRABLE);
SELECT create_distributed_table('bookings', 'id') \g /dev/null
CREATE FUNCTION cancel_bookings() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM bookings WHERE id < 10 AND id <> NEW.id AND int4range(first_day, last_day) && int4range(NEW.first_day, NEW.last_day);
    RETURN NULL;
END $$;
INSERT INTO bookings VALUES (1, 0, 10), (2, 10, 20), (3, 20, 30), (4, 30, 40), (5, 40, 50);
CREATE TRIGGER "Cancel" AFTER INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION cancel_bookings();
INSERT INTO bookings VALUES (11, 5, 8), (12, 15, 18);
INSERT INTO bookings VALUES (13, 6, 7), (14, 25, 28);
INSERT INTO bookings VALUES (14, 25, 28), (13, 6, 7);
DROP TRIGGER "Cancel" ON bookings;
CREATE TRIGGER cancel AFTER INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION cancel_bookings();
INSERT INTO bookings VALUES (15, 25, 28), (16, 35, 38);
INSERT INTO bookings VALUES (17, 60, 70), (18, 45, 48);
BEGIN;
SET CONSTRAINTS no_overlap DEFERRED;
INSERT INTO bookings VALUES (15, 25, 28), (16, 35, 38);
COMMIT;
SELECT * FROM bookings ORDER BY id;
DROP TABLE bookings;

-- So can it for a constraint with an equality on an expression. One that is not deferrable precedes all triggers.
CREATE TABLE names (id int PRIMARY KEY, name text, EXCLUDE (lower(name) WITH =) DEFERRABLE, days int4range, EXCLUDE USING gist (days WITH &&));
SELECT create_distributed_table('names', 'id') \g /dev/null
CREATE FUNCTION remove_names() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM names WHERE id = NEW.id - 10; RETURN NULL; END';
INSERT INTO names VALUES (1, 'a', '[1,2)'), (2, 'b', '[2,3)'), (3, 'c', '[3,4)');
CREATE TRIGGER "Remove" AFTER INSERT ON names FOR EACH ROW EXECUTE FUNCTION remove_names();
INSERT INTO names VALUES (11, 'B'), (12, 'A');
INSERT INTO names VALUES (11, 'A'), (12, 'B');
INSERT INTO names VALUES (13, 'x', '[3,4)');
SELECT * FROM names ORDER BY id;

-- The events of MERGE alternate with those of the other modifications of its statement.
CREATE TABLE parents (id int PRIMARY KEY, value int);
CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE);
CREATE TABLE requests (id int PRIMARY KEY);
SELECT create_distributed_table('parents', 'id') \g /dev/null
INSERT INTO parents VALUES (1, 1), (2, 2);
INSERT INTO children VALUES (1, 1), (2, 2);
CREATE TRIGGER request_row AFTER INSERT ON requests FOR EACH ROW EXECUTE FUNCTION log_call();
WITH added AS (INSERT INTO requests VALUES (1), (2), (3) RETURNING id)
MERGE INTO children USING added ON children.id = added.id WHEN MATCHED AND added.id = 1 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (id, id);
CREATE TRIGGER before_statement BEFORE INSERT OR UPDATE OR DELETE ON parents EXECUTE FUNCTION log_call();
CREATE TRIGGER after_statement AFTER INSERT OR UPDATE OR DELETE ON parents EXECUTE FUNCTION log_call();
CREATE TRIGGER parent_row AFTER INSERT OR UPDATE OR DELETE ON parents FOR EACH ROW EXECUTE FUNCTION log_call();
CREATE TRIGGER child_row AFTER DELETE ON children FOR EACH ROW EXECUTE FUNCTION log_call();
WITH added AS (INSERT INTO requests VALUES (1) RETURNING id)
MERGE INTO parents USING added ON parents.id = added.id
    WHEN MATCHED AND added.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET value = 0 WHEN NOT MATCHED THEN INSERT VALUES (id, id);
SELECT take_calls();
SELECT * FROM children ORDER BY id;

-- A cascade removes a duplicate before the check of an unread WITH query's deferrable key.
CREATE TABLE teams (id int PRIMARY KEY);
CREATE TABLE players (team_id int REFERENCES teams ON DELETE CASCADE, number int UNIQUE DEFERRABLE);
INSERT INTO teams VALUES (1), (2), (3);
INSERT INTO players VALUES (1, 7);
WITH added AS (INSERT INTO players VALUES (2, 7)) DELETE FROM teams WHERE id = 1;
WITH added AS (INSERT INTO players VALUES (2, 7)) DELETE FROM teams WHERE id = 3;
SELECT * FROM players;

-- A refresh runs as the view's owner, so it cannot leave a trigger for the commit.
CREATE CONSTRAINT TRIGGER deferred_row AFTER INSERT ON requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_call();
CREATE FUNCTION add_request() RETURNS int LANGUAGE sql AS 'INSERT INTO requests VALUES (9) RETURNING id';
CREATE MATERIALIZED VIEW new_requests AS SELECT add_request() WITH NO DATA;
REFRESH MATERIALIZED VIEW new_requests;

-- A condition on the address of a row without a primary key is immutable, but no part of the scan.
CREATE TABLE notes (note text);
SELECT create_distributed_table('notes', 'note') \g /dev/null
INSERT INTO notes VALUES ('a'), ('b');
SELECT ctid AS address FROM notes WHERE note = 'b' \gset
\set ECHO none
SELECT note FROM notes WHERE ctid = :'address';
SELECT note FROM notes WHERE ctid <> :'address' FOR UPDATE;
\set ECHO queries
DROP SCHEMA feature_events CASCADE;
