CREATE TABLE accounts (account_id int PRIMARY KEY);
CREATE TABLE entries (
  entry_id int PRIMARY KEY, order_id int, account_id int REFERENCES accounts DEFERRABLE,
  receipt text UNIQUE DEFERRABLE, amount_cents int);
CREATE TABLE orders (order_id int PRIMARY KEY, account_id int, receipt text, fee_cents int);
SELECT create_distributed_table('entries', 'entry_id') \gset
INSERT INTO accounts VALUES (1);
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT sum(amount_cents) FROM entries WHERE order_id = NEW.order_id) <> 0 THEN
    RAISE EXCEPTION 'order % is unbalanced', NEW.order_id;
  END IF;
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON entries DEFERRABLE
  FOR EACH ROW EXECUTE FUNCTION check_balance();
CREATE FUNCTION post_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS ALL DEFERRED;
  INSERT INTO entries VALUES (NEW.order_id * 2, NEW.order_id, NEW.account_id, NEW.receipt, 100);
  INSERT INTO entries VALUES (NEW.order_id * 2 + 1, NEW.order_id, 1, NULL, NEW.fee_cents - 100);
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER post_order AFTER INSERT ON orders DEFERRABLE INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION post_order();
INSERT INTO orders VALUES (1, 1, 'R1', 0);
-- Control: the trigger runs before COMMIT, which then finds the missing account.
BEGIN;
SET CONSTRAINTS post_order IMMEDIATE;
INSERT INTO orders VALUES (2, 99, 'R2', 0);
COMMIT;
SELECT 'control', count(*) FROM entries;
INSERT INTO orders VALUES (3, 99, 'R3', 0);
INSERT INTO orders VALUES (4, 1, 'R1', 0);
INSERT INTO orders VALUES (5, 1, 'R5', 7);
SELECT 'orphans', count(*) FROM entries WHERE account_id NOT IN (SELECT account_id FROM accounts);
SELECT 'duplicates', count(receipt) - count(DISTINCT receipt) FROM entries;
SELECT 'imbalance', sum(amount_cents) FROM entries;
