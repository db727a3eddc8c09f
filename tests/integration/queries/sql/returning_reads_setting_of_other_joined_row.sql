CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE deposits (id int PRIMARY KEY, amount int);
INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30);
INSERT INTO deposits VALUES (1, 1), (2, 2), (3, 3);
SET app.old_balance = '0';
WITH changes AS (
  UPDATE accounts SET balance = set_config('app.old_balance', balance::text, true)::int + amount
  FROM deposits WHERE deposits.id = accounts.id
  RETURNING accounts.id, current_setting('app.old_balance'))
SELECT * FROM changes ORDER BY id;
INSERT INTO deposits
SELECT id + 3, (SELECT set_config('app.old_balance', balance::text, true)::int) FROM accounts ORDER BY id
RETURNING amount = current_setting('app.old_balance')::int;
