-- Routines, triggers and types that the archives contain from 0.4 on. It follows definitions.sql.
CREATE SCHEMA billing;
SET search_path = billing;
CREATE TYPE state AS ENUM ('held', 'settled');
CREATE FUNCTION get_default_fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 25';
CREATE DOMAIN cents AS int DEFAULT get_default_fee() CHECK (VALUE >= 0);
CREATE DOMAIN currency AS varchar(3) NOT NULL DEFAULT 'EUR' CHECK (VALUE = upper(VALUE));
CREATE TYPE payer AS (name text, state state);
CREATE SEQUENCE invoice_numbers START 70;
CREATE TABLE payments (
    id int PRIMARY KEY,
    amount int NOT NULL,
    fee cents,
    currency currency,
    state state DEFAULT 'held',
    payer payer CHECK ((payer).state <> 'settled')
);
SELECT create_distributed_table('payments', 'id') \g /dev/null
CREATE TABLE ledger (payment_id int, kind text, amount int, PRIMARY KEY (payment_id, kind));
SELECT create_distributed_table('ledger', 'payment_id') \g /dev/null
CREATE FUNCTION add_tax(amount int, percent int DEFAULT 20) RETURNS int IMMUTABLE
    RETURN amount + amount * percent / 100;
CREATE INDEX taxed_amounts ON payments (add_tax(amount));
CREATE FUNCTION list_payments(minimum int) RETURNS SETOF payments STABLE
BEGIN ATOMIC
    SELECT * FROM payments WHERE amount >= minimum AND state = 'held' ORDER BY id;
END;
CREATE FUNCTION issue_invoice() RETURNS text RETURN 'No. ''' || nextval('invoice_numbers') || ''';';
CREATE PROCEDURE settle_payment(payment int)
BEGIN ATOMIC
    UPDATE payments SET state = 'settled' WHERE id = payment;
    INSERT INTO ledger VALUES (payment, 'invoice', length(issue_invoice()));
END;
CREATE PROCEDURE add_payments(first_id int, last_id int) LANGUAGE plpgsql AS $$
BEGIN
    FOR id IN first_id..last_id LOOP
        INSERT INTO billing.payments (id, amount, payer) VALUES (id, id * 100, ROW('p' || id, 'held'));
        COMMIT;
    END LOOP;
END $$;
CREATE FUNCTION multiply_values(int, int) RETURNS int LANGUAGE sql STRICT AS 'SELECT $1 * $2';
CREATE AGGREGATE product(int) (SFUNC = multiply_values, STYPE = int, INITCOND = 1);
CREATE FUNCTION record_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO billing.ledger VALUES (NEW.id, TG_ARGV[0], NEW.amount);
    RETURN NEW;
END $$;
CREATE TRIGGER record_settlement AFTER UPDATE OF state ON payments FOR EACH ROW
    WHEN (OLD.state = 'held' AND NEW.state = 'settled') EXECUTE FUNCTION record_entry('settlement');
CREATE CONSTRAINT TRIGGER record_payment AFTER INSERT ON payments DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION record_entry('payment');
CREATE FUNCTION delete_entries() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM billing.ledger WHERE payment_id IN (SELECT id FROM old_rows);
    RETURN NULL;
END $$;
CREATE TRIGGER remove_entries AFTER DELETE ON payments REFERENCING OLD TABLE AS old_rows
    FOR EACH STATEMENT EXECUTE FUNCTION delete_entries();
CREATE VIEW large_payments AS SELECT id, add_tax(amount, 10) AS total FROM list_payments(400);
GRANT EXECUTE ON FUNCTION issue_invoice TO released_lead;
COMMENT ON PROCEDURE settle_payment IS 'Writes two entries';
CALL add_payments(1, 6);
CALL settle_payment(5);
CREATE TABLE refunds (id int PRIMARY KEY, amount int);
SELECT create_distributed_table('refunds', 'id') \g /dev/null
INSERT INTO refunds VALUES (1, 10), (2, 20);
CREATE PUBLICATION changes FOR TABLE refunds;
RESET search_path;
