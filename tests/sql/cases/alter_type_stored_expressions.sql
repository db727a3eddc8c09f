-- Checks ALTER TYPE under expressions with enum literals, named arguments and several new types.
SET client_min_messages = warning;
DROP TABLE IF EXISTS repairs;
DROP TYPE IF EXISTS repair_state;
CREATE TYPE repair_state AS ENUM ('open', 'done');
CREATE TABLE repairs (cost integer, state repair_state, first_day integer, last_day integer,
    CONSTRAINT is_paid CHECK (state <> 'done' OR cost > 0),
    CONSTRAINT is_ordered CHECK (first_day < last_day),
    CONSTRAINT is_short CHECK (make_interval(days => cost) < '30 days'));
CREATE UNIQUE INDEX ON repairs (cost) WHERE state IN ('open', 'done') AND cost > 0;
CREATE INDEX ON repairs ((state = 'done'));
SELECT pg_get_constraintdef(oid) LIKE '%days => cost%' FROM pg_constraint WHERE conname = 'is_short';
ALTER TABLE repairs ALTER cost TYPE smallint;
ALTER TABLE repairs ALTER cost TYPE integer;
ALTER TYPE repair_state RENAME VALUE 'done' TO 'closed';
INSERT INTO repairs VALUES (0, 'closed');
INSERT INTO repairs VALUES (30, 'closed');
INSERT INTO repairs VALUES (1, 'closed');
INSERT INTO repairs VALUES (1, 'open');
ALTER TABLE repairs ALTER first_day TYPE text;
ALTER TABLE repairs ALTER first_day TYPE text, ALTER last_day TYPE text;
INSERT INTO repairs VALUES (2, 'open', 'a', 'b');
INSERT INTO repairs VALUES (3, 'open', 'b', 'a');
ALTER TABLE repairs ADD CONSTRAINT is_closed CHECK (state = 'closed');
ALTER TABLE repairs ADD CONSTRAINT is_known CHECK (state IN ('open', 'closed')) NOT VALID;
ALTER TABLE repairs VALIDATE CONSTRAINT is_known;
ALTER TABLE repairs ADD next_state repair_state DEFAULT 'open' CHECK (next_state <> 'closed');
ALTER TABLE repairs ADD is_open boolean GENERATED ALWAYS AS (state = 'open') STORED;
SELECT * FROM repairs ORDER BY cost;
ALTER TYPE repair_state RENAME TO repair_phase;
INSERT INTO repairs VALUES (4, 'closed');
SELECT cost FROM repairs WHERE (state = 'closed') = true ORDER BY cost;
DROP TABLE repairs;
DROP TYPE repair_phase;
