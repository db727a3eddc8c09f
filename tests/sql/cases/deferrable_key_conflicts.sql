-- Checks ON CONFLICT DO NOTHING without a target on a table with a deferrable key.
CREATE TABLE conflict_seats (id int PRIMARY KEY, position int UNIQUE DEFERRABLE);
SELECT create_distributed_table('conflict_seats', 'id') \g /dev/null
INSERT INTO conflict_seats VALUES (1, 1);
INSERT INTO conflict_seats VALUES (1, 2), (1, 1) ON CONFLICT DO NOTHING;
INSERT INTO conflict_seats VALUES (2, 2) ON CONFLICT DO NOTHING;
INSERT INTO conflict_seats VALUES (1, 2), (2, 1) ON CONFLICT DO NOTHING RETURNING id;
WITH seat AS (INSERT INTO conflict_seats VALUES (3, 3) ON CONFLICT DO NOTHING) SELECT 1;
SELECT * FROM conflict_seats;
DROP TABLE conflict_seats;
