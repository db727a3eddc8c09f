SET client_min_messages = warning;
DROP TABLE IF EXISTS seats;
CREATE TABLE seats (id int PRIMARY KEY, position int UNIQUE DEFERRABLE);
INSERT INTO seats VALUES (1, 1);
INSERT INTO seats VALUES (1, 2) ON CONFLICT DO NOTHING;
SELECT * FROM seats;
