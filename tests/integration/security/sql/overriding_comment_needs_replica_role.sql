CREATE ROLE invoice_clerk;
CREATE TABLE invoices (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY);
INSERT INTO invoices VALUES (1);
GRANT SELECT, UPDATE ON invoices TO invoice_clerk;
SET ROLE invoice_clerk;
UPDATE invoices SET number = 7;
\echo control|:SQLSTATE
UPDATE /* tessera: overriding system value */ invoices SET number = 7;
PREPARE renumber AS UPDATE /* tessera: overriding system value */ invoices SET number = 7;
DO $$ BEGIN UPDATE /* tessera: overriding system value */ invoices SET number = 7; END $$;
DO $$ BEGIN EXECUTE 'UPDATE /* tessera: overriding system value */ invoices SET number = 7'; END $$;
SET session_replication_role = replica;
RESET ROLE;
SELECT number FROM invoices;
DROP OWNED BY invoice_clerk;
DROP ROLE invoice_clerk;
