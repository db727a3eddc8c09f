CREATE TABLE orders (
  order_id int PRIMARY KEY, state text, price_cents int, fee_cents int,
  total_cents int GENERATED ALWAYS AS (price_cents + fee_cents) STORED);
CREATE TABLE total_changes (order_id int, difference_cents int);
SELECT create_distributed_table('orders', 'order_id') \gset
CREATE FUNCTION add_late_fee() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.state = 'late' THEN NEW.fee_cents := 50; END IF;
  RETURN NEW;
END $$;
CREATE FUNCTION record_total_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO total_changes VALUES (NEW.order_id, NEW.total_cents - OLD.total_cents);
  RETURN NULL;
END $$;
CREATE TRIGGER add_late_fee BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION add_late_fee();
CREATE TRIGGER record_total_change AFTER UPDATE OF total_cents ON orders
  FOR EACH ROW EXECUTE FUNCTION record_total_change();
INSERT INTO orders VALUES (1, 'open', 1000, 0), (2, 'open', 1000, 0);
UPDATE orders SET fee_cents = 50 WHERE order_id = 1;
SELECT 'control', * FROM total_changes;
UPDATE orders SET state = 'late' WHERE order_id = 2 RETURNING total_cents;
SELECT 'changes', * FROM total_changes ORDER BY order_id;
