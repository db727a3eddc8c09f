-- The removal of a temporary type drops a distribution column of that type.
CREATE TYPE pg_temp.seat AS (number int);
CREATE DOMAIN row_seat AS pg_temp.seat;
CREATE TABLE bookings (id int, seat pg_temp.seat);
CREATE TABLE holds (id int, seat row_seat);
SELECT create_distributed_table('bookings', 'seat') \gset
SELECT create_distributed_table('holds', 'seat') \gset
INSERT INTO bookings VALUES (1, ROW(1)), (2, ROW(2));
INSERT INTO holds VALUES (3, ROW(3));
SET client_min_messages = warning;
DISCARD TEMP;
SELECT * FROM bookings UNION ALL SELECT * FROM holds ORDER BY 1;
