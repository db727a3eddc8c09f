CREATE TABLE orders (order_id int PRIMARY KEY, amount_cents int);
CREATE TABLE invoice_lines (order_id int, line_number int, amount_cents int, PRIMARY KEY (order_id, line_number));
CREATE TABLE invoices (order_id int PRIMARY KEY, total_cents bigint);
SELECT create_distributed_table('invoice_lines', 'order_id') \gset
CREATE FUNCTION issue_invoice() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO invoices SELECT NEW.order_id, sum(amount_cents) FROM invoice_lines WHERE order_id = NEW.order_id
  ON CONFLICT DO NOTHING;
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER issue_invoice AFTER INSERT ON invoice_lines DEFERRABLE INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION issue_invoice();
CREATE FUNCTION add_lines() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO invoice_lines VALUES (NEW.order_id, 1, NEW.amount_cents);
  INSERT INTO invoice_lines VALUES (NEW.order_id, 2, NEW.amount_cents / 10);
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER add_lines AFTER INSERT ON orders DEFERRABLE INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION add_lines();
BEGIN;
SET CONSTRAINTS add_lines IMMEDIATE;
INSERT INTO orders VALUES (1, 1000);
COMMIT;
SELECT 'control', total_cents FROM invoices WHERE order_id = 1;
INSERT INTO orders VALUES (2, 1000);
SELECT 'total', total_cents FROM invoices WHERE order_id = 2;
