-- A call on large values moves its operator to another thread in the middle of a batch.
CREATE TABLE sizes (id int PRIMARY KEY, size int);
SELECT create_distributed_table('sizes', 'id') \g /dev/null
INSERT INTO sizes SELECT i, CASE WHEN i % 50 = 7 THEN 300000 + i ELSE i END FROM generate_series(1, 200) i;
SELECT length(upper(repeat('x', 300000)));
SELECT id FROM sizes WHERE length(repeat('x', size)) % 25 = 7 ORDER BY id;
SELECT id FROM sizes ORDER BY length(repeat('x', size)) DESC, id LIMIT 6;
SELECT md5(repeat('x', size)) FROM sizes WHERE id BETWEEN 6 AND 8 ORDER BY id;
SELECT count(*), sum(length(repeat('x', size))), sum(id) FROM sizes;
SELECT id % 3, count(*), sum(length(repeat('x', size))), sum(id) FROM sizes GROUP BY ROLLUP (1) ORDER BY 1;
SELECT length(repeat('x', size)) / 100, count(*) FROM sizes GROUP BY 1 ORDER BY 1;
SELECT size FROM sizes GROUP BY size HAVING length(repeat('x', size + count(*)::int)) > 199 ORDER BY 1;
SELECT 1 / (length(repeat('x', size)) - 300057) FROM sizes;
SELECT count(*), sum(b.id) FROM sizes a JOIN sizes b ON a.id = b.id AND length(repeat('x', a.size + b.id)) % 3 = 0;
SELECT count(*), sum(b.id) FROM sizes a JOIN sizes b ON length(repeat('x', a.size)) = length(repeat('y', b.size));
CREATE TABLE lengths (id int PRIMARY KEY, size int, other int, CHECK (length(repeat('x', size)) < 400000),
                      doubled int GENERATED ALWAYS AS (length(repeat('xy', size))) STORED);
INSERT INTO lengths SELECT id, size, 0 FROM sizes;
UPDATE lengths SET other = size + other, size = size + 1;
UPDATE lengths SET other = other + 1, size = length(repeat('x', size)) + 1;
INSERT INTO lengths VALUES (7, 1) ON CONFLICT (id) DO UPDATE SET size = lengths.size + 1 WHERE length(repeat('x', lengths.size)) > 9;
UPDATE lengths SET size = size + 100000;
SELECT sum(size), sum(other), sum(doubled) FROM lengths;
DROP TABLE lengths;
UPDATE sizes SET size = 0 WHERE length(repeat('x', size)) > 198;
DROP TABLE sizes;
