-- Objects that only the archive of 0.2 contains, because later releases refuse or compute them differently.
CREATE DATABASE released_outdated;
CREATE DATABASE "released
line break" OWNER released_lead;
REVOKE TEMPORARY ON DATABASE "released
line break" FROM PUBLIC;
\connect released_outdated
CREATE TABLE options (id int) WITH ("autovacuum_vacuum_x=y" = 1, autovacuum_vacuum_z = 2, fillfactor = 50);
INSERT INTO options VALUES (1);
-- In 0.2, nullif(date, timestamp) is a timestamp.
CREATE TABLE events (
    id int PRIMARY KEY,
    day date,
    closes_at timestamp DEFAULT '2020-01-01',
    open_day timestamp GENERATED ALWAYS AS (nullif(day, closes_at)) STORED,
    name text
);
SELECT create_distributed_table('events', 'id') \g /dev/null
CREATE UNIQUE INDEX open_days ON events (nullif(day, closes_at));
CREATE INDEX open_hours ON events (extract(hour FROM nullif(day, closes_at)));
CREATE UNIQUE INDEX lower_names ON events (lower(name));
INSERT INTO events (id, day, name) SELECT n, date '2025-01-01' + n, 'Event ' || n FROM generate_series(1, 300) n;
