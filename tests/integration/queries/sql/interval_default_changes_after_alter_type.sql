SET client_min_messages = warning;
DROP TABLE IF EXISTS seat_holds;
CREATE TABLE seat_holds (id int PRIMARY KEY, expires_after interval minute DEFAULT '15');
INSERT INTO seat_holds VALUES (1);
ALTER TABLE seat_holds ALTER COLUMN expires_after TYPE interval;
INSERT INTO seat_holds VALUES (2);
SELECT * FROM seat_holds ORDER BY id;
DROP TABLE seat_holds;
