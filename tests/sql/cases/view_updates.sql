-- Modifications through views.
SET client_min_messages = warning;
CREATE TABLE staff (id int PRIMARY KEY, gone int, name text DEFAULT 'unnamed', pay int CHECK (pay > 0), is_active bool DEFAULT true);
CREATE TABLE raises (id int PRIMARY KEY, amount int);
SELECT create_distributed_table('staff', 'id') \g /dev/null
SELECT create_distributed_table('raises', 'id') \g /dev/null
ALTER TABLE staff DROP gone;
INSERT INTO staff VALUES (1, 'a', 10, true), (2, 'b', 20, false), (3, 'c', 30, true);
INSERT INTO raises VALUES (1, 5), (2, 5);
CREATE VIEW active AS SELECT pay AS salary, id, upper(name) AS label, name FROM staff WHERE is_active ORDER BY name;
CREATE VIEW raised AS SELECT id AS number, salary, salary * 12 AS yearly FROM active WHERE EXISTS (SELECT FROM raises WHERE raises.id = active.id);
CREATE VIEW listed AS SELECT id, pay FROM staff WHERE id IN (SELECT id FROM raises);
INSERT INTO active VALUES (40, 4) RETURNING *;
INSERT INTO active SELECT 50, 5;
INSERT INTO active VALUES (60, 6, 'X');
INSERT INTO active (is_active) VALUES (true);
INSERT INTO active VALUES (0, 6);
INSERT INTO active VALUES (1, 4) ON CONFLICT (id) DO UPDATE SET salary = active.salary + excluded.salary, name = excluded.label RETURNING *;
UPDATE active SET salary = salary + 1 WHERE id < 3 RETURNING active.*;
UPDATE active SET label = 'x';
UPDATE active a SET salary = a.salary + amount FROM raises r WHERE r.id = a.id RETURNING label, amount;
UPDATE raised SET salary = yearly RETURNING *;
UPDATE listed SET pay = pay + 1 WHERE pay < 100 RETURNING *;
UPDATE active SET id = 30, name = DEFAULT WHERE label = 'C' RETURNING *;
DELETE FROM raised RETURNING yearly;
DELETE FROM active USING raises WHERE raises.id + 3 = active.id AND salary > 45 RETURNING active.id;
SELECT * FROM staff ORDER BY id;
CREATE VIEW limited AS SELECT * FROM staff LIMIT 1;
CREATE VIEW nested AS SELECT * FROM (SELECT * FROM staff) s;
CREATE VIEW above AS SELECT * FROM limited;
DELETE FROM limited;
DELETE FROM nested;
UPDATE above SET pay = 1;
DROP TABLE staff, raises CASCADE;
