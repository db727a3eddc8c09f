CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE CASCADE);
CREATE TABLE refunds (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
CREATE TABLE audit (id int);
INSERT INTO customers VALUES (1);
INSERT INTO orders VALUES (1, 1);
-- Control.
WITH deleted AS (DELETE FROM customers RETURNING id) INSERT INTO refunds SELECT 9, id FROM deleted RETURNING id;
CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (OLD.id); RETURN NULL; END';
CREATE TRIGGER write_audit AFTER DELETE ON customers FOR EACH ROW EXECUTE FUNCTION write_audit();
WITH deleted AS (DELETE FROM customers RETURNING id) INSERT INTO refunds SELECT 9, id FROM deleted RETURNING id;
SELECT (SELECT count(*) FROM customers), (SELECT count(*) FROM refunds);
