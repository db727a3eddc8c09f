SET client_min_messages = warning;
DROP TABLE IF EXISTS bank_lines, order_payments;
CREATE TABLE bank_lines (line_id int PRIMARY KEY, reference text);
CREATE TABLE order_payments (payment_id int PRIMARY KEY, order_id bigint, amount int);
INSERT INTO bank_lines VALUES (1, '42'), (2, 'monthly fee');
INSERT INTO order_payments VALUES (1, 42, 30), (2, 42, 12);
-- Control: an aggregate of an expression is not decorrelated.
SELECT 'control', line_id,
       CASE WHEN reference ~ '^[0-9]+$' THEN (SELECT sum(amount + 0) FROM order_payments WHERE order_id = reference::bigint) END
FROM bank_lines ORDER BY line_id;
SELECT line_id,
       CASE WHEN reference ~ '^[0-9]+$' THEN (SELECT sum(amount) FROM order_payments WHERE order_id = reference::bigint) END
FROM bank_lines ORDER BY line_id;
