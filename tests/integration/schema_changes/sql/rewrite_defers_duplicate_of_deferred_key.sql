SET client_min_messages = warning;
DROP TABLE IF EXISTS seats;
CREATE TABLE seats (id int PRIMARY KEY, position numeric UNIQUE DEFERRABLE INITIALLY DEFERRED);
INSERT INTO seats VALUES (1, 1.1), (2, 1.2);
BEGIN;
ALTER TABLE seats ALTER position TYPE int;
SELECT count(*) FROM seats WHERE position = 1;
ROLLBACK;
