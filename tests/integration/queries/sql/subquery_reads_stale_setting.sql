SET client_min_messages = warning;
DROP TABLE IF EXISTS seller_balances;
CREATE TABLE seller_balances (seller_id int PRIMARY KEY, balance int);
INSERT INTO seller_balances VALUES (1, 100), (2, 250);
-- Control: two statements.
SET app.seller_id = '1';
SELECT 'control', set_config('app.seller_id', '2', false);
SELECT 'control', (SELECT balance FROM seller_balances WHERE seller_id = current_setting('app.seller_id')::int);
SET app.seller_id = '1';
SELECT set_config('app.seller_id', '2', false),
       (SELECT balance FROM seller_balances WHERE seller_id = current_setting('app.seller_id')::int);
