-- UPDATE and DELETE with session functions for each row, and SET (a, b) = (SELECT ...).
SET client_min_messages = warning;
CREATE TABLE seats (seat_id int PRIMARY KEY, ticket_number int UNIQUE, label text, price numeric(6, 2),
                    version int GENERATED ALWAYS AS IDENTITY,
                    total numeric GENERATED ALWAYS AS (price * 2) STORED);
CREATE TABLE tiers (tier_id int PRIMARY KEY, label text, price numeric);
CREATE SEQUENCE ticket_numbers;
SELECT create_distributed_table('seats', 'seat_id') \g /dev/null
SELECT create_distributed_table('tiers', 'tier_id') \g /dev/null
INSERT INTO seats (seat_id) SELECT generate_series(1, 9);
INSERT INTO tiers VALUES (1, 'floor', 10.555), (2, 'balcony', NULL), (3, NULL, NULL);

UPDATE seats SET ticket_number = nextval('ticket_numbers');
SELECT count(DISTINCT ticket_number), min(ticket_number), max(ticket_number) FROM seats;
UPDATE seats SET ticket_number = nextval('ticket_numbers'), version = DEFAULT WHERE seat_id = 4 RETURNING *;
UPDATE seats SET ticket_number = nextval('ticket_numbers') WHERE seat_id = 99;
UPDATE seats SET ticket_number = coalesce(ticket_number, nextval('ticket_numbers'));
SELECT currval('ticket_numbers');
UPDATE seats SET seat_id = 100 + nextval('ticket_numbers') WHERE seat_id = 9 RETURNING seat_id;
UPDATE seats SET label = current_setting(CASE WHEN seat_id = 1 THEN 'TimeZone' ELSE 'DateStyle' END)
WHERE seat_id < 3;
DELETE FROM seats WHERE seat_id = 8 AND pg_try_advisory_xact_lock(seat_id) RETURNING seat_id;
SELECT seat_id, label FROM seats ORDER BY 1;

UPDATE seats SET (label, price) = (SELECT label, price FROM tiers WHERE tier_id = seat_id % 5);
SELECT seat_id, label, price, total FROM seats ORDER BY 1;
UPDATE seats SET (price, label) = (SELECT sum(price), count(*) FROM tiers), ticket_number = 0
WHERE seat_id = 2 RETURNING label, price, ticket_number;
UPDATE seats SET (seat_id, label, price) = (SELECT tier_id + 50, t.label, seat_id FROM tiers t ORDER BY 1 LIMIT 1)
WHERE seat_id = 3 RETURNING seat_id, label, price;
UPDATE seats SET (label) = (SELECT 'single') WHERE seat_id = 4 RETURNING label;
UPDATE seats SET (label, price) = (SELECT 'a', 1), (ticket_number, seat_id) = (SELECT -1, 60)
WHERE seat_id = 4 RETURNING seat_id, ticket_number, label, price;
UPDATE seats SET (label, price) = (SELECT 'b', 2) WHERE seat_id = 60 RETURNING label, price;
UPDATE seats SET (label, price) = (SELECT 'c', 3) WHERE seat_id = 60 RETURNING label, price;
INSERT INTO seats (seat_id) VALUES (1)
ON CONFLICT (seat_id) DO UPDATE SET (label, price) = (SELECT label, 7 FROM tiers WHERE tier_id = 2)
RETURNING label, price;
UPDATE seats SET (label, price) = (SELECT label, price FROM tiers);
UPDATE seats SET (label, price) = (SELECT label FROM tiers WHERE tier_id = 1);
UPDATE seats SET (label, price) = (SELECT label, label FROM tiers WHERE tier_id = 1);
DROP TABLE seats, tiers;
DROP SEQUENCE ticket_numbers;
