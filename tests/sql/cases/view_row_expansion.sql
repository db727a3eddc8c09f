-- Checks which later columns ROW(t.*) and a whole-row reference include, also when printed.
SET client_min_messages = warning;
DROP TABLE IF EXISTS seats CASCADE;
CREATE TABLE seats (seat_id integer PRIMARY KEY, label text);
INSERT INTO seats VALUES (1, 'A');
CREATE VIEW seat_rows AS SELECT ROW(seats.*, 7)::text AS fields FROM seats;
CREATE VIEW seat_ids AS SELECT seat_id FROM seats;
CREATE VIEW whole_seat_ids AS SELECT seat_ids::text AS fields FROM seat_ids;
ALTER TABLE seats ADD COLUMN price integer DEFAULT 5;
CREATE OR REPLACE VIEW seat_ids AS SELECT seat_id, price FROM seats;
SELECT * FROM seat_rows;
SELECT * FROM whole_seat_ids;
\set ECHO none
SELECT pg_get_viewdef('seat_rows') \gexec
DROP TABLE seats CASCADE;
