CREATE ROLE event_writer;
CREATE TABLE events (id int);
CREATE VIEW event_input WITH (security_invoker) AS SELECT * FROM events;
GRANT INSERT ON events, event_input TO event_writer;
SET ROLE event_writer;
INSERT INTO events VALUES (1);
\echo control|:SQLSTATE
INSERT INTO event_input VALUES (2);
\echo :SQLSTATE
RESET ROLE;
ALTER TABLE events ADD PRIMARY KEY (id);
CREATE VIEW nested WITH (security_invoker) AS SELECT id, id + 1 AS next_id FROM event_input WHERE id > 0;
CREATE VIEW latest WITH (security_invoker) AS SELECT * FROM events WHERE id = (SELECT max(id) FROM events);
GRANT ALL ON event_input, nested, latest TO event_writer;
GRANT UPDATE, DELETE ON events TO event_writer;
SET ROLE event_writer;
-- Each of these reads the table.
INSERT INTO nested VALUES (3) RETURNING next_id;
INSERT INTO nested VALUES (1) ON CONFLICT (id) DO NOTHING;
INSERT INTO nested VALUES (1) ON CONFLICT (id) DO UPDATE SET id = nested.id;
INSERT INTO nested SELECT id + 10 FROM nested;
UPDATE nested SET id = id + 10;
DELETE FROM nested WHERE next_id = 2;
DELETE FROM nested WHERE EXISTS (SELECT WHERE id = 2);
DELETE FROM nested RETURNING nested;
DELETE FROM nested RETURNING *;
DELETE FROM latest;
RESET ROLE;
SELECT count(*) FROM events;
DROP OWNED BY event_writer;
DROP ROLE event_writer;
