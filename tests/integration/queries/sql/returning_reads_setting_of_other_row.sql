CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE history (id int PRIMARY KEY, old_balance int);
INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30);
SET app.old_balance = '0';
UPDATE accounts SET balance = balance WHERE id = 1
RETURNING 'control', current_setting('app.old_balance');
WITH changes AS (
  UPDATE accounts SET balance = set_config('app.old_balance', balance::text, true)::int + 1
  RETURNING id, current_setting('app.old_balance')::int)
INSERT INTO history SELECT * FROM changes;
SELECT * FROM history ORDER BY id;
