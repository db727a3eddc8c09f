-- The checks for definitions.sql.
SET client_min_messages = warning;
SET search_path = "Venue data", public;
SELECT * FROM seats ORDER BY number;
SELECT * FROM seat_ranks ORDER BY code;
SELECT * FROM tier_totals ORDER BY item;
SELECT relname, relkind FROM pg_class WHERE relnamespace = '"Venue data"'::regnamespace ORDER BY 1;
SELECT conname, contype, convalidated, condeferred FROM pg_constraint
    WHERE connamespace = '"Venue data"'::regnamespace ORDER BY 1;
SELECT col_description(attrelid, attnum), obj_description('seat_codes'::regclass, 'pg_class'),
    obj_description('box_seats'::regclass, 'pg_class'), obj_description('tier'::regtype, 'pg_type')
    FROM pg_attribute WHERE attrelid = 'seats'::regclass AND attname = 'price';
SELECT pg_get_serial_sequence('venues', 'id'), pg_get_serial_sequence('seats', 'number');
SELECT id FROM venues WHERE details ->> 'city' = 'Oslo' ORDER BY id;
SELECT price FROM seats WHERE lower(code) = 's2' AND tier <> 'floor';
INSERT INTO venues (title) VALUES ('Dome') RETURNING id > 3, tiers, details, intermission,
    token IS NOT NULL, created_at = now(), created_by = current_user, source;
INSERT INTO venues (title) VALUES ('CLUB');
INSERT INTO venues (title, tiers) VALUES ('Hall', '{box}');
INSERT INTO venues (title, details) VALUES ('Hall', '{}');
INSERT INTO seats (venue_id, code) VALUES (1, 'S99') RETURNING number % 5, tier, price, label;
INSERT INTO seats (venue_id, code) VALUES (1, 'S2');
INSERT INTO seats (venue_id, code, tier) VALUES (1, 'S2', 'floor') RETURNING label;
INSERT INTO seats (venue_id, code) VALUES (1, 'S1000');
INSERT INTO seats (venue_id, code) VALUES (0, 'S98');
INSERT INTO seats (venue_id, number, code) VALUES (1, 1, 'S97');
UPDATE box_seats SET price = 19 WHERE seat_code = 'S2';
UPDATE box_seats SET price = 30.125 WHERE seat_code = 'S2' RETURNING *;
INSERT INTO holds VALUES (2, -4, NULL);
INSERT INTO holds VALUES (2, -4, 'y');
BEGIN;
INSERT INTO holds VALUES (2, -999, 'bob') RETURNING holder;
COMMIT;
UPDATE holds SET holder = 'anna' WHERE holder = 'ann';
SELECT * FROM receipts;
DELETE FROM holds WHERE holder = 'anna';
SET ROLE released_lead;
SELECT count(*) FROM box_seats;
SELECT count(*) FROM seats;
SELECT nextval('countdown') FROM generate_series(1, 6);
RESET ROLE;
DROP VIEW venue_paths;
DROP SEQUENCE countdown;
DROP EXTENSION citext;
DROP ROLE released_clerk;
ALTER TABLE venues DROP COLUMN title;
ALTER TABLE venues DROP COLUMN parent_id CASCADE;
DROP TABLE seats CASCADE;
SELECT relname FROM pg_class WHERE relnamespace = '"Venue data"'::regnamespace ORDER BY 1;
