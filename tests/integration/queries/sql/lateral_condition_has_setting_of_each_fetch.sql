CREATE TABLE events (id int PRIMARY KEY, created_at timestamptz);
INSERT INTO events SELECT id, '2020-01-01 23:00+00' FROM generate_series(1, 3) id;
CREATE TABLE days AS SELECT date '2020-01-02' AS day;
SET timezone = 'UTC';
SET app.number = 1;
BEGIN;
DECLARE numbers CURSOR FOR SELECT number FROM events, generate_series(1, id * 0 + 3) number
  WHERE number = current_setting('app.number')::int;
FETCH 1 numbers;
SET app.number = 3;
FETCH ALL numbers;
DECLARE events CURSOR FOR SELECT id FROM events, days WHERE id = 1 OR created_at::date = day FOR UPDATE;
FETCH 1 events;
SET timezone = 'Asia/Tokyo';
FETCH ALL events;
ROLLBACK;
