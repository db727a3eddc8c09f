CREATE ROLE ledger_owner;
GRANT CREATE ON SCHEMA public TO ledger_owner;
SET ROLE ledger_owner;
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE ledger (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
INSERT INTO orders VALUES (1);
INSERT INTO ledger VALUES (1, 1);
REVOKE DELETE ON ledger FROM ledger_owner;
DELETE FROM ledger;
\echo control|:SQLSTATE
DELETE FROM orders;
\echo :SQLSTATE
SELECT count(*) FROM ledger;
RESET ROLE;
DROP OWNED BY ledger_owner;
DROP ROLE ledger_owner;
