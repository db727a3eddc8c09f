-- The indexes, constraints, triggers and columns of partitions, with ATTACH and DETACH.
SET client_min_messages = warning;
CREATE TABLE queues (name text PRIMARY KEY);
CREATE TABLE owners (id int PRIMARY KEY);
INSERT INTO queues VALUES ('a'), ('b');
INSERT INTO owners VALUES (1), (2);
CREATE TABLE jobs (id serial, unused int, name text, owner_id int REFERENCES owners ON DELETE CASCADE, target text,
                   priority int DEFAULT 1 CHECK (priority > 0), PRIMARY KEY (name, id)) PARTITION BY LIST (name);
SELECT create_distributed_table('jobs', 'name') \g /dev/null
ALTER TABLE jobs DROP COLUMN unused;
CREATE INDEX ON jobs (owner_id, id);
CREATE TABLE jobs_a PARTITION OF jobs (target NOT NULL DEFAULT 'a', CONSTRAINT small CHECK (priority < 10))
    FOR VALUES IN ('a');
CREATE TABLE jobs_b (LIKE jobs INCLUDING DEFAULTS);
ALTER TABLE jobs ATTACH PARTITION jobs_b FOR VALUES IN ('b');
ALTER TABLE jobs_b ADD CONSTRAINT jobs_priority_check CHECK (priority > 0), ADD PRIMARY KEY (name, id),
    ADD CONSTRAINT small CHECK (priority < 100), ADD FOREIGN KEY (target) REFERENCES queues DEFERRABLE;
CREATE UNIQUE INDEX single_target ON jobs_b (name, coalesce(target, '')) WHERE priority > 1;
INSERT INTO jobs_b (name, owner_id, target, priority) VALUES ('b', 1, 'a', 2), ('b', 3, NULL, 1);
ALTER TABLE jobs ATTACH PARTITION jobs_b FOR VALUES IN ('c');
ALTER TABLE jobs ATTACH PARTITION jobs_b FOR VALUES IN ('b');
UPDATE jobs_b SET owner_id = 2 WHERE owner_id = 3;
ALTER TABLE jobs ATTACH PARTITION jobs_b FOR VALUES IN ('b');
ALTER TABLE jobs ATTACH PARTITION jobs_b FOR VALUES IN ('c');
ALTER TABLE jobs DETACH PARTITION owners;
\d jobs
\d jobs_a
\d jobs_b
INSERT INTO jobs_a (id, name) VALUES (10, 'a') RETURNING *;
INSERT INTO jobs (id, name) VALUES (11, 'a');
INSERT INTO jobs VALUES (11, 'a', 1, 'absent', 50);
INSERT INTO jobs VALUES (11, 'a', 1, 'absent', 5), (12, 'a', 1, 'absent', 5), (13, 'b', 1, 'b', 50);
INSERT INTO jobs VALUES (14, 'b', 1, 'absent', 1);
INSERT INTO jobs VALUES (14, 'b', 1, 'b', 3);
INSERT INTO jobs VALUES (14, 'b', 1, 'b', 3), (15, 'b', 1, NULL, 3) ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO jobs VALUES (14, 'b', 1, 'b', 3) ON CONFLICT (name, coalesce(target, '')) WHERE priority > 1 DO NOTHING;
INSERT INTO jobs_b VALUES (14, 'b', 1, 'b', 3) ON CONFLICT (name, coalesce(target, '')) WHERE priority > 1
    DO UPDATE SET priority = 4 RETURNING id;
INSERT INTO jobs_b SELECT id + 100, 'b', 7, NULL, 1 FROM jobs WHERE id = 10;
UPDATE jobs SET name = 'b' WHERE id = 11;
DELETE FROM queues WHERE name = 'b';
UPDATE jobs SET name = 'a' WHERE id = 13;
DELETE FROM queues WHERE name = 'b';
TRUNCATE queues;
DELETE FROM owners WHERE id = 2;
SELECT * FROM jobs ORDER BY id;

ALTER TABLE jobs_a ADD COLUMN extra int;
ALTER TABLE jobs_a DROP COLUMN priority;
ALTER TABLE jobs_a ALTER priority TYPE bigint;
ALTER TABLE jobs_a RENAME priority TO rank;
ALTER TABLE jobs_a DROP CONSTRAINT jobs_priority_check;
ALTER TABLE jobs_a DROP CONSTRAINT jobs_owner_id_fkey;
ALTER TABLE jobs DROP CONSTRAINT small;
ALTER TABLE jobs DROP COLUMN name;
ALTER TABLE jobs ALTER name TYPE varchar;
ALTER TABLE jobs ADD COLUMN attempts int NOT NULL DEFAULT 3, ALTER priority TYPE bigint;
ALTER TABLE jobs RENAME priority TO rank;
ALTER TABLE ONLY jobs ALTER rank SET DEFAULT 2;
ALTER TABLE jobs ALTER target SET DEFAULT 'a';
ALTER TABLE jobs_a DROP CONSTRAINT small;
ALTER TABLE jobs_a ADD UNIQUE (name, target);
ALTER TABLE jobs_b ALTER target SET NOT NULL;
CREATE INDEX CONCURRENTLY ON jobs_a (attempts, id);
REINDEX TABLE jobs;
ALTER TABLE jobs_a RENAME TO first_jobs;
COMMENT ON TABLE first_jobs IS 'first';
COMMENT ON COLUMN first_jobs.rank IS 'rank';
SELECT obj_description('first_jobs'::regclass), obj_description('jobs'::regclass);
INSERT INTO first_jobs (id, name, target) VALUES (20, 'a', 'b') RETURNING *;
INSERT INTO jobs (id, name) VALUES (21, 'a') RETURNING *;
SELECT id FROM first_jobs WHERE attempts = 3 ORDER BY id;
SELECT count(*) FROM jobs WHERE attempts = 3;
CREATE VIEW job_ids AS SELECT id FROM jobs_b UNION ALL SELECT id FROM ONLY jobs;
SELECT * FROM job_ids ORDER BY id;
DROP TABLE jobs_b;

CREATE TABLE log (entry text);
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log VALUES (concat_ws(' ', TG_NAME, TG_LEVEL, TG_OP, TG_TABLE_NAME));
    RETURN NEW;
END $$;
CREATE TRIGGER inherited BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE TRIGGER own AFTER INSERT ON jobs_b FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE TRIGGER statement AFTER INSERT ON jobs EXECUTE FUNCTION record_change();
CREATE TRIGGER statement AFTER INSERT ON first_jobs EXECUTE FUNCTION record_change();
INSERT INTO jobs (id, name, rank) VALUES (30, 'a', 1), (31, 'b', 1);
INSERT INTO first_jobs (id, name) VALUES (32, 'a');
UPDATE jobs SET name = 'a' WHERE id = 31;
DROP TRIGGER inherited ON jobs_b;
DROP TRIGGER own ON jobs;
SELECT * FROM log ORDER BY 1;
\d jobs_b

ALTER TABLE jobs DETACH PARTITION jobs_b;
\d jobs_b
SELECT * FROM job_ids ORDER BY id;
INSERT INTO jobs_b (id, name, owner_id) VALUES (40, 'z', 9);
INSERT INTO jobs_b (id, name, owner_id, rank) VALUES (40, 'z', 1, 1);
DELETE FROM owners;
SELECT count(*) FROM jobs_b;
DROP TABLE jobs_b CASCADE;
DROP TABLE queues;
DROP FUNCTION record_change CASCADE;

-- The entries of a dropped partition in a unique index do not block its successor.
CREATE TABLE seats (event_id int, seat int, day int, UNIQUE (seat, day)) PARTITION BY RANGE (day);
SELECT create_distributed_table('seats', 'event_id') \g /dev/null
CREATE TABLE seats_1 PARTITION OF seats FOR VALUES FROM (1) TO (2);
INSERT INTO seats VALUES (1, 1, 1), (2, 2, 1);
INSERT INTO seats VALUES (3, 1, 1);
DROP TABLE seats_1;
CREATE TABLE seats_1 PARTITION OF seats FOR VALUES FROM (0) TO (5);
INSERT INTO seats VALUES (3, 1, 1);
TRUNCATE seats_1;
INSERT INTO seats VALUES (4, 1, 1);
CREATE TABLE tickets (seat int, day int, FOREIGN KEY (seat, day) REFERENCES seats (seat, day) ON UPDATE CASCADE);
INSERT INTO tickets VALUES (2, 1);
INSERT INTO tickets VALUES (1, 1);
CREATE TABLE seats_2 PARTITION OF seats FOR VALUES FROM (5) TO (9);
UPDATE seats SET day = 6;
SELECT * FROM tickets;
DROP TABLE seats_2;
TRUNCATE seats_2;

-- A partition can have a primary key that its parent lacks.
CREATE TABLE readings (id int, day int) PARTITION BY RANGE (day);
CREATE TABLE readings_1 PARTITION OF readings (PRIMARY KEY (id)) FOR VALUES FROM (1) TO (2);
CREATE TABLE readings_2 PARTITION OF readings FOR VALUES FROM (2) TO (3);
INSERT INTO readings VALUES (1, 1), (1, 2), (1, 2), (NULL, 2);
INSERT INTO readings VALUES (NULL, 1);
UPDATE readings SET day = 1 WHERE id = 1;
SELECT count(*) FROM readings WHERE id = 1;
\d readings_1
ALTER TABLE readings DETACH PARTITION readings_1;
\d readings_1
DROP TABLE jobs, owners, log, tickets, seats, readings, readings_1;

-- A prepared statement follows search_path to another partition of the same table.
CREATE SCHEMA partition_tenant;
CREATE TABLE notes (tenant_id int) PARTITION BY LIST (tenant_id);
CREATE TABLE tenant_notes PARTITION OF notes FOR VALUES IN (1);
CREATE TABLE partition_tenant.tenant_notes PARTITION OF notes FOR VALUES IN (2);
INSERT INTO notes VALUES (1), (2);
PREPARE read_notes AS TABLE tenant_notes;
EXECUTE read_notes;
BEGIN;
SET LOCAL search_path = partition_tenant;
EXECUTE read_notes;
COMMIT;
DROP SCHEMA partition_tenant CASCADE;
TABLE notes;
DROP TABLE notes;

-- A deferred key is verified for all partitions, whichever table the last statement has named.
CREATE TABLE slots (id int, day int, UNIQUE (id, day) DEFERRABLE INITIALLY DEFERRED) PARTITION BY LIST (day);
CREATE TABLE slots_1 PARTITION OF slots FOR VALUES IN (1);
CREATE TABLE slots_2 PARTITION OF slots FOR VALUES IN (2);
BEGIN;
INSERT INTO slots_1 VALUES (1, 1), (1, 1);
INSERT INTO slots_2 VALUES (1, 2);
COMMIT;
DROP TABLE slots;

-- A partition keeps its own checks, triggers and foreign keys, and its sequences restart with the root.
CREATE TABLE payers (id int PRIMARY KEY);
CREATE TABLE fees (id int, day int, CONSTRAINT is_positive CHECK (id > 0)) PARTITION BY LIST (day);
CREATE TABLE fees_1 (id serial, day int, CONSTRAINT is_positive CHECK (id > 5));
ALTER TABLE fees ATTACH PARTITION fees_1 FOR VALUES IN (1);
ALTER TABLE fees_1 DROP CONSTRAINT is_positive, ADD CONSTRAINT is_positive CHECK (id > '0'::int);
ALTER TABLE fees ATTACH PARTITION fees_1 FOR VALUES IN (1);
INSERT INTO fees_1 (day) VALUES (1) RETURNING id;
TRUNCATE fees RESTART IDENTITY;
INSERT INTO fees_1 (day) VALUES (1) RETURNING id;
INSERT INTO payers VALUES (1);
ALTER TABLE fees_1 ADD CONSTRAINT has_payer FOREIGN KEY (id) REFERENCES payers DEFERRABLE;
BEGIN;
SET CONSTRAINTS has_payer DEFERRED;
INSERT INTO fees VALUES (2, 1);
INSERT INTO payers VALUES (2);
COMMIT;
CREATE FUNCTION skip_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_fee BEFORE DELETE ON fees_1 FOR EACH ROW EXECUTE FUNCTION skip_fee();
ALTER TABLE fees DISABLE TRIGGER ALL;
INSERT INTO fees VALUES (3, 1);
DELETE FROM fees;
SELECT * FROM fees ORDER BY id;
DROP TABLE fees, payers;
DROP FUNCTION skip_fee;
