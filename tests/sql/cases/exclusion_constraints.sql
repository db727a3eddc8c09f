-- Exclusion constraints, with and without the distribution column among their keys.
SET client_min_messages = warning;
CREATE EXTENSION IF NOT EXISTS btree_gist;
CREATE TABLE bookings (room_id bigint, id int PRIMARY KEY, stay daterange, status text DEFAULT 'confirmed',
    EXCLUDE USING gist (room_id WITH =, stay WITH &&) WHERE (status <> 'canceled'));
SELECT create_distributed_table('bookings', 'room_id') \g /dev/null
INSERT INTO bookings VALUES (1, 1, '[2025-06-01,2025-06-05)'), (1, 2, '[2025-06-05,2025-06-07]'), (2, 3, '[2025-06-01,2025-06-05)');
INSERT INTO bookings VALUES (1, 4, '[2025-06-07,2025-06-09)');
INSERT INTO bookings VALUES (1, 4, '(,)');
INSERT INTO bookings VALUES (3, 5, '[2025-06-01,2025-06-03)'), (4, 6, '[2025-06-01,2025-06-03)'), (3, 7, '[2025-06-02,)');
INSERT INTO bookings VALUES (1, 8, 'empty'), (1, 9, 'empty'), (1, 10, NULL), (1, 11, NULL);
INSERT INTO bookings VALUES (1, 1, '[2025-06-02,2025-06-06)') ON CONFLICT (id) DO UPDATE SET stay = excluded.stay;
COPY bookings (room_id, id, stay) FROM STDIN;
2	12	[2025-06-04,2025-06-05)
\.
UPDATE bookings SET stay = daterange(lower(stay) - 1, upper(stay)) WHERE id = 1;
UPDATE bookings SET room_id = 1 WHERE id = 3;
BEGIN;
UPDATE bookings SET status = 'canceled' WHERE id = 1;
UPDATE bookings SET room_id = 1 WHERE id = 3;
COMMIT;
UPDATE bookings SET status = 'confirmed' WHERE id = 1;
SELECT * FROM bookings WHERE room_id = 1 AND status <> 'canceled' ORDER BY id;

CREATE TABLE shifts (id int PRIMARY KEY, team text, first_hour int, last_hour int);
SELECT create_distributed_table('shifts', 'id') \g /dev/null
INSERT INTO shifts SELECT id, 'team ' || id % 3, id * 10, id * 10 + 15 FROM generate_series(1, 40) id;
ALTER TABLE shifts ADD EXCLUDE USING gist (int4range(first_hour, last_hour) WITH &&);
ALTER TABLE shifts ADD EXCLUDE USING gist (int4range(first_hour, last_hour, '[]') WITH &&, team WITH =) DEFERRABLE;
ALTER TABLE shifts ADD CONSTRAINT one_start EXCLUDE USING gist (first_hour WITH =);
INSERT INTO shifts VALUES (50, NULL, 10, 11);
INSERT INTO shifts VALUES (50, NULL, 11, 900), (51, NULL, 12, 900);
DO $$ DECLARE accepted int[]; BEGIN
    FOR number IN 100..400 LOOP BEGIN
        INSERT INTO shifts VALUES (number, 'team ' || number % 4, number * 37 % 499, number * 37 % 499 + number % 11 * (number % 5));
        accepted := accepted || number;
    EXCEPTION WHEN exclusion_violation THEN END; END LOOP;
    RAISE WARNING '%', accepted;
END $$;
SELECT array_agg(id ORDER BY id) FROM shifts WHERE id >= 100;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO shifts VALUES (60, 'late', 1000, 2000), (61, 'late', 1100, 1200), (62, 'late', 1300, 1400);
DELETE FROM shifts WHERE id = 60;
COMMIT;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO shifts VALUES (63, 'late', 1000, 2000), (64, 'late', 1050, 1060);
DELETE FROM shifts WHERE id = 64;
COMMIT;
ALTER TABLE shifts ALTER team TYPE char(4) USING 'same';
REINDEX TABLE shifts;
CREATE TABLE copies (LIKE bookings INCLUDING ALL);
INSERT INTO copies VALUES (1, 1, '(,)'), (1, 2, '(,)');
SELECT conname, contype, pg_get_constraintdef(c.oid), pg_get_indexdef(conindid), indisunique, indisexclusion
FROM pg_constraint c JOIN pg_index ON indexrelid = conindid WHERE connamespace = current_schema::regnamespace ORDER BY 1;
DROP INDEX one_start;
ALTER TABLE shifts DROP CONSTRAINT one_start;
ALTER TABLE bookings DROP status;
INSERT INTO bookings VALUES (1, 20, '(,)');

-- The row of the outer statement is between the nested one and the one that contains both.
CREATE TABLE slots (id int, span int4range, EXCLUDE USING gist (span WITH &&));
INSERT INTO slots VALUES (1, '[0,100)');
CREATE FUNCTION replace_slot(old_id int) RETURNS void LANGUAGE sql AS
    $$ INSERT INTO slots VALUES (3, '[10,20)'); DELETE FROM slots WHERE id = old_id $$;
INSERT INTO slots VALUES (2, '[30,40)') RETURNING replace_slot(id);
SELECT * FROM slots;

CREATE TABLE tickets (id int, seat text, is_valid bool, EXCLUDE (seat WITH =) WHERE (is_valid));
SELECT create_distributed_table('tickets', 'id') \g /dev/null
INSERT INTO tickets VALUES (1, 'a', true), (2, 'a', false), (3, NULL, true), (4, NULL, true);
UPDATE tickets SET is_valid = true;
ALTER TABLE slots ADD EXCLUDE USING btree (span WITH &&);
SELECT pg_get_constraintdef(c.oid), pg_get_indexdef(conindid), amname FROM pg_constraint c
JOIN pg_class i ON i.oid = conindid JOIN pg_am a ON a.oid = relam WHERE conrelid = 'tickets'::regclass;

INSERT INTO slots VALUES (4, '[99,101)'), (5, '[100,110)'), (6, '[105,120)'), (7, '[110,)'), (8, NULL), (9, 'empty')
    ON CONFLICT DO NOTHING RETURNING id;
WITH moved AS (DELETE FROM slots WHERE id = 5 RETURNING *)
INSERT INTO slots SELECT 10, span FROM moved ON CONFLICT ON CONSTRAINT slots_span_excl DO NOTHING RETURNING id;
INSERT INTO slots VALUES (11, '[1,2)') ON CONFLICT ON CONSTRAINT slots_span_excl DO UPDATE SET id = 0;
INSERT INTO tickets SELECT id, chr(97 + id % 4), id > 10 FROM generate_series(10, 20) id ON CONFLICT DO NOTHING RETURNING *;
-- A row that the primary key rejects excludes no later row.
INSERT INTO copies VALUES (1, 1, '[2025-01-01,2025-01-05)'), (2, 1, '(,)'), (2, 2, '(,)'), (2, 3, '(,)'), (1, 3, '(,2025-01-01)')
    ON CONFLICT DO NOTHING RETURNING room_id, id;
INSERT INTO shifts VALUES (70, 'late', 3000, 3001) ON CONFLICT DO NOTHING;
DROP FUNCTION replace_slot;
DROP TABLE bookings, shifts, copies, slots, tickets;
DROP EXTENSION btree_gist;
