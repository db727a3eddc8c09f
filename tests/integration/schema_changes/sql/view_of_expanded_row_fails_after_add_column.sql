CREATE TABLE payments (id int PRIMARY KEY, order_id int, cents int);
INSERT INTO payments VALUES (1, 1, 100), (2, 1, 200);
CREATE VIEW plain_payments AS SELECT p.* FROM payments p;
CREATE VIEW expanded_payments AS SELECT (p).* FROM payments p;
CREATE VIEW last_payments AS
  SELECT ((array_agg(p ORDER BY id DESC))[1]).* FROM payments p GROUP BY order_id;
ALTER TABLE payments ADD COLUMN note text;
SELECT 'control', * FROM plain_payments WHERE id = 1;
SELECT * FROM expanded_payments WHERE id = 1;
SELECT * FROM last_payments;
