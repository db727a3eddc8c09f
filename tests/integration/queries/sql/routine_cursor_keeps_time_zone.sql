CREATE TABLE events AS SELECT timestamptz '2020-01-01 23:00+00' AS created_at FROM generate_series(1, 3);
CREATE FUNCTION open_dates(dates refcursor) RETURNS refcursor LANGUAGE plpgsql
  AS 'BEGIN OPEN dates FOR SELECT created_at::date FROM events; RETURN dates; END';
SET timezone = 'UTC';
BEGIN;
SELECT open_dates('dates');
FETCH 1 dates;
SET timezone = 'Asia/Tokyo';
FETCH 1 dates;
ROLLBACK;
