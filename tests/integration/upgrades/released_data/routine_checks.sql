-- The checks for routines.sql.
SET client_min_messages = warning;
SET search_path = billing;
SELECT * FROM payments ORDER BY id;
SELECT * FROM large_payments;
SELECT product(id), add_tax(100) FROM payments;
SELECT id FROM payments WHERE add_tax(amount) = 360;
SELECT proname, prokind, obj_description(oid, 'pg_proc') FROM pg_proc
    WHERE pronamespace = 'billing'::regnamespace ORDER BY 1;
SELECT pubname, schemaname, tablename FROM pg_publication_tables;
CALL add_payments(7, 8);
CALL settle_payment(7);
INSERT INTO payments (id, amount, fee) VALUES (9, 900, -1);
INSERT INTO payments (id, amount, currency) VALUES (9, 900, 'usd');
INSERT INTO payments (id, amount, payer) VALUES (9, 900, ('p9', 'settled'));
DELETE FROM payments WHERE id < 3;
SELECT * FROM ledger ORDER BY 1, 2;
DROP FUNCTION issue_invoice;
DROP FUNCTION get_default_fee;
DROP TYPE payer;
