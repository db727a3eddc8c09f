CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE notes (order_id int, kind int);
CREATE TABLE keyed_notes (order_id int NOT NULL, kind int);
INSERT INTO orders VALUES (1), (2);
INSERT INTO notes VALUES (1, 1);
INSERT INTO keyed_notes VALUES (1, 1);
SELECT 'control', id FROM orders LEFT JOIN keyed_notes n ON order_id = id WHERE n IS NOT NULL AND kind = 1;
SELECT id FROM orders LEFT JOIN notes n ON order_id = id WHERE n IS NOT NULL AND kind = 1;
SELECT id FROM orders LEFT JOIN notes n ON order_id = id WHERE to_jsonb(n) ? 'kind' AND kind = 1;
