-- NEW.column in a WHEN condition reads the same column after ADD COLUMN.
CREATE TABLE orders (order_id int PRIMARY KEY, quantity int, refunded_cents int);
CREATE TABLE refund_ledger (order_id int, amount_cents int);
SELECT create_distributed_table('orders', 'order_id') \gset
CREATE FUNCTION record_refund() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO refund_ledger VALUES (NEW.order_id, NEW.refunded_cents - OLD.refunded_cents);
  RETURN NULL;
END $$;
CREATE TRIGGER record_refund AFTER UPDATE ON orders FOR EACH ROW
  WHEN (NEW.refunded_cents > OLD.refunded_cents) EXECUTE FUNCTION record_refund();
INSERT INTO orders VALUES (1, 2, 100), (2, 2, 100), (3, 2, 0);
UPDATE orders SET refunded_cents = 500 WHERE order_id = 1;
SELECT 'control', * FROM refund_ledger;
ALTER TABLE orders ADD COLUMN note text;
UPDATE orders SET refunded_cents = 700 WHERE order_id = 2;
UPDATE orders SET note = 'no refund' WHERE order_id = 3;
SELECT 'ledger', * FROM refund_ledger ORDER BY order_id;
