-- Unique indexes under every kind of write. Distributed, all but `slot` are global.
SET client_min_messages = warning;
DROP TABLE IF EXISTS tickets, ticket_scans;
CREATE TABLE tickets (id int PRIMARY KEY, venue int, seat int, code text UNIQUE, holder text, is_active bool DEFAULT true, uses int DEFAULT 0, CONSTRAINT slot UNIQUE (venue, seat));
CREATE UNIQUE INDEX active_holder ON tickets (lower(holder)) WHERE is_active;
INSERT INTO tickets SELECT n, n % 7, n, 'c' || n, 'H' || n FROM generate_series(1, 40) AS n;
SELECT create_distributed_table('tickets', 'venue') \g /dev/null
\set VERBOSITY default
INSERT INTO tickets VALUES (1, 100, 1, 'new', 'new');
INSERT INTO tickets VALUES (100, 1, 1, 'new', 'new');
INSERT INTO tickets VALUES (100, 100, 1, 'c1', 'new');
UPDATE tickets SET code = 'c2' WHERE id = 1;
\set VERBOSITY sqlstate
INSERT INTO tickets VALUES (100, 100, 1, 'new', 'h1') RETURNING id;
INSERT INTO tickets VALUES (100, 100, 1, 'a'), (101, 101, 1, 'a');
INSERT INTO tickets VALUES (100, 1, NULL, NULL, 'h1', false), (101, 1, NULL, NULL, 'h1', false);
UPDATE tickets SET is_active = true WHERE id = 100;
UPDATE tickets SET is_active = false WHERE id = 1;
UPDATE tickets SET is_active = true WHERE id = 100;
SELECT id FROM tickets WHERE lower(holder) = 'h1' AND is_active;
SELECT id FROM tickets WHERE lower(holder) = 'h1' ORDER BY id;
SELECT id FROM tickets WHERE code IS NULL ORDER BY id;
COPY tickets (id, venue, code) FROM STDIN;
200	1	c200
201	2	c3
\.
-- Changes of the primary key and of the shard.
UPDATE tickets SET id = id + 1000 WHERE id BETWEEN 2 AND 5;
UPDATE tickets SET venue = venue + 10 WHERE id IN (6, 7, 1002);
UPDATE tickets SET id = 2, venue = 50, code = 'moved' WHERE code = 'c8' RETURNING id, venue;
UPDATE tickets SET id = 9, venue = 51 WHERE id = 10;
SELECT id, venue FROM tickets WHERE code IN ('c2', 'c3', 'c6', 'c8', 'moved', NULL) ORDER BY id;
SELECT count(*), min(venue) FROM tickets WHERE id = 1002;
SELECT count(*), min(venue) FROM tickets WHERE id = 8;
UPDATE tickets SET uses = uses + 1 WHERE id = 6 AND uses > 0;
UPDATE tickets SET uses = uses + 1 WHERE id = 6 RETURNING uses;
SELECT id FROM tickets WHERE code = 'c6' FOR UPDATE;
DELETE FROM tickets WHERE code = 'c9' RETURNING id;
INSERT INTO tickets VALUES (9, 3, 900, 'c9', 'H9');
WITH removed AS (DELETE FROM tickets WHERE id = 11 RETURNING *) INSERT INTO tickets SELECT id, 77, seat, code, holder FROM removed;
BEGIN;
DELETE FROM tickets WHERE id = 12;
SAVEPOINT before_insert;
INSERT INTO tickets VALUES (12, 60, 1, 'c12');
SELECT venue FROM tickets WHERE code = 'c12';
INSERT INTO tickets VALUES (300, 61, 1, 'c12');
ROLLBACK TO before_insert;
SELECT venue FROM tickets WHERE code = 'c12';
INSERT INTO tickets VALUES (300, 61, 1, 'c12');
COMMIT;
-- ON CONFLICT.
INSERT INTO tickets VALUES (13, 90, 1, 'x'), (400, 90, 1, 'c13'), (401, 6, 13, 'y'), (402, 90, 2, 'x', 'h14'), (403, 90, 1, 'x'), (404, 91, 1, 'x'), (400, 92, 1, 'y') ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO tickets AS t VALUES (15, 93, 1, 'z'), (405, 93, 1, 'z'), (16, 94, 1) ON CONFLICT (id) DO UPDATE SET uses = t.uses + excluded.venue RETURNING id, venue, uses;
INSERT INTO tickets AS t VALUES (500, 95, 1, 'c17') ON CONFLICT (code) DO UPDATE SET id = excluded.id, code = 'renamed' RETURNING id, venue, code;
INSERT INTO tickets AS t VALUES (501, 4, 18, 'w') ON CONFLICT ON CONSTRAINT slot DO UPDATE SET code = excluded.code RETURNING id, code;
INSERT INTO tickets AS t VALUES (502, 96, 1, 'v', 'h19') ON CONFLICT (lower(holder)) WHERE is_active DO UPDATE SET is_active = false WHERE t.id = 19 RETURNING id;
INSERT INTO tickets VALUES (503, 96, 1, 'c20') ON CONFLICT (code) DO UPDATE SET uses = 1 WHERE false;
INSERT INTO tickets VALUES (23, 80, 1), (24, 81, 1), (25, 4, 25), (510, 82, 1) ON CONFLICT (id) DO UPDATE SET venue = excluded.venue RETURNING id, venue, code;
INSERT INTO tickets VALUES (511, 5, 26), (512, 6, 27) ON CONFLICT (venue, seat) DO UPDATE SET venue = tickets.venue + 100 RETURNING id, venue;
INSERT INTO tickets VALUES (28, 83, 1), (28, 84, 1) ON CONFLICT (id) DO UPDATE SET venue = excluded.venue;
INSERT INTO tickets VALUES (28, 1, 1) ON CONFLICT (id) DO UPDATE SET venue = 1, seat = 29;
INSERT INTO tickets SELECT * FROM tickets WHERE false ON CONFLICT (code) DO NOTHING;
INSERT INTO tickets VALUES (504, 96, 1, 'c21') ON CONFLICT (id) DO NOTHING;
INSERT INTO tickets VALUES (21, 96, 1, 'u') ON CONFLICT (code) DO NOTHING;
INSERT INTO tickets VALUES (505, 96, 1, 'c21') ON CONFLICT (code) DO UPDATE SET code = 'c22';
INSERT INTO tickets VALUES (505, 96, 1, 'c21'), (506, 97, 1, 'c21') ON CONFLICT (code) DO UPDATE SET uses = 1;
INSERT INTO tickets VALUES (505, 96, 1, 't'), (506, 97, 1, 't') ON CONFLICT (code) DO UPDATE SET uses = 1;
INSERT INTO tickets VALUES (NULL, 96, 1, 'c21') ON CONFLICT (code) DO NOTHING;
INSERT INTO tickets VALUES (507, 96, 1) ON CONFLICT (lower(holder)) DO NOTHING;
INSERT INTO tickets VALUES (507, 96, 1) ON CONFLICT (seat) DO NOTHING;
INSERT INTO tickets VALUES (507, 96, 1) ON CONFLICT ON CONSTRAINT active_holder DO NOTHING;
INSERT INTO tickets SELECT n, n % 3, n + 5000, 'bulk' || n / 2 FROM generate_series(2000, 4999) AS n ON CONFLICT (code) DO NOTHING;
SELECT * FROM tickets WHERE id < 2004 ORDER BY id;
-- A table without a primary key, and NULLS NOT DISTINCT.
CREATE TABLE ticket_scans (gate int, ticket int, day int, UNIQUE NULLS NOT DISTINCT (ticket, day));
SELECT create_distributed_table('ticket_scans', 'gate') \g /dev/null
INSERT INTO ticket_scans VALUES (1, 1, NULL), (2, NULL, NULL), (3, 2, 1);
INSERT INTO ticket_scans VALUES (4, 1, NULL);
INSERT INTO ticket_scans VALUES (4, NULL, NULL) ON CONFLICT (day, ticket) DO UPDATE SET day = 5 RETURNING *;
SELECT gate FROM ticket_scans WHERE ticket = 1 AND day IS NULL;
SELECT s.gate, t.code FROM ticket_scans AS s JOIN tickets AS t ON t.id = s.ticket ORDER BY 1;
SELECT s.gate, t.id FROM (SELECT * FROM tickets WHERE id = 1) AS t FULL JOIN ticket_scans AS s ON s.gate = t.venue ORDER BY 1;
UPDATE tickets AS t SET code = 'scanned' || s.gate FROM ticket_scans AS s WHERE t.id = s.ticket;
SELECT id FROM tickets WHERE code LIKE 'scanned%' ORDER BY id;
DROP TABLE tickets, ticket_scans;
