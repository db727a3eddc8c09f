CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
INSERT INTO events SELECT id, '2020-01-01 23:00+00' FROM generate_series(1, 4) id;
SET timezone = 'UTC';
BEGIN;
DECLARE events CURSOR FOR SELECT id FROM events WHERE id = 1 OR created_at::date = '2020-01-02' FOR UPDATE;
FETCH 1 events;
SET timezone = 'Asia/Tokyo';
FETCH ALL events;
ROLLBACK;
