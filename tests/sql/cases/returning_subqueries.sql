-- A correlated subquery in RETURNING sees the new row, and the tables as they were before.
CREATE TABLE owners (id int PRIMARY KEY, name text);
CREATE TABLE pets (id int PRIMARY KEY, owner_id int);
SELECT create_distributed_table('owners', 'id') \g /dev/null
SELECT create_distributed_table('pets', 'id') \g /dev/null
INSERT INTO owners VALUES (1, 'Ann'), (2, 'Bob');
INSERT INTO pets VALUES (1, 1), (2, 2), (3, 9) RETURNING id, (SELECT name FROM owners WHERE id = owner_id);
INSERT INTO pets VALUES (4, 1) RETURNING (SELECT count(*) FROM pets p WHERE p.owner_id = pets.owner_id);
UPDATE pets SET id = 7, owner_id = 2 WHERE id = 3 RETURNING EXISTS (SELECT FROM owners WHERE id = owner_id), *;
UPDATE pets SET owner_id = o.id FROM owners o WHERE o.name = 'Ann' AND pets.id = 2
RETURNING (SELECT max(name) FROM owners WHERE id <= o.id);
WITH deleted AS (DELETE FROM pets WHERE id < 3 RETURNING (SELECT count(*) FROM pets p WHERE p.id > pets.id))
SELECT * FROM deleted ORDER BY 1;
DELETE FROM pets WHERE id = 4 RETURNING (SELECT name FROM owners WHERE id >= owner_id);
SELECT * FROM pets ORDER BY id;
DROP TABLE owners, pets;
