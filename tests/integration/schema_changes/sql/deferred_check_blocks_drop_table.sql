SET client_min_messages = warning;
CREATE TABLE sellers (id int PRIMARY KEY);
CREATE TABLE notes (seller_id int REFERENCES sellers);
CREATE TABLE orders (seller_id int REFERENCES sellers INITIALLY DEFERRED);
INSERT INTO sellers VALUES (1), (2);
INSERT INTO orders VALUES (1);
-- The check of the remaining key still runs.
BEGIN; DELETE FROM sellers; DROP TABLE notes; SELECT 'dropped'; COMMIT;
BEGIN; DELETE FROM sellers; SAVEPOINT before_drop; DROP TABLE orders; SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO before_drop; COMMIT;
BEGIN; DELETE FROM sellers; DROP TABLE orders, notes; SELECT 'dropped'; DROP TABLE sellers; ROLLBACK;
BEGIN; INSERT INTO orders VALUES (3); DROP TABLE sellers CASCADE; DROP TABLE orders; ROLLBACK;
BEGIN; DELETE FROM sellers WHERE id = 1; DROP TABLE orders;
CREATE TABLE orders AS SELECT 1 AS seller_id; COMMIT;
TABLE sellers;
