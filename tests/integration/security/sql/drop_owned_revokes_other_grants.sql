-- PostgreSQL repeats each warning for the privileges of every column.
SET client_min_messages = error;
CREATE ROLE readers;
CREATE ROLE reader IN ROLE readers;
CREATE TABLE payments (id int);
GRANT SELECT ON payments TO readers;
SET ROLE reader;
REVOKE SELECT ON payments FROM readers;
SELECT 'control', has_table_privilege('readers', 'payments', 'SELECT');
DROP OWNED BY readers;
SELECT has_table_privilege('readers', 'payments', 'SELECT');
RESET ROLE;
DROP TABLE payments;
DROP ROLE reader, readers;
