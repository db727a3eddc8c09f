CREATE TABLE accounts (balance int, credit_limit int);
INSERT INTO accounts VALUES (1, 2);
DO $$
DECLARE account accounts%ROWTYPE;
BEGIN
  SELECT * INTO account FROM accounts;
  ALTER TABLE accounts RENAME TO old_accounts;
  CREATE TABLE accounts (credit_limit int, balance int);
  -- Control: without this line, the result is 1|2.
  account.balance := account.balance + 10;
  INSERT INTO accounts (balance, credit_limit) VALUES (account.balance, account.credit_limit);
END $$;
SELECT balance, credit_limit FROM accounts;
DO $$
DECLARE account accounts := ROW(3, 4);
BEGIN
  ALTER TABLE accounts RENAME TO older_accounts;
  CREATE TABLE accounts (balance int, credit_limit int);
  ALTER TABLE accounts ADD note text;
  account.balance := account.balance + 10;
  INSERT INTO accounts VALUES (account.balance, account.credit_limit);
  account := ROW(5, 6, 'new');
  INSERT INTO accounts SELECT account.*;
END $$;
SELECT * FROM accounts ORDER BY balance;
