CREATE DOMAIN currency AS char(3) NOT NULL;
CREATE TABLE wallets (wallet_id int PRIMARY KEY, currency currency);
INSERT INTO wallets VALUES (1, 'EUR');
CREATE FUNCTION find_currency(id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE wallet wallets%ROWTYPE;
BEGIN
  SELECT * INTO wallet FROM wallets WHERE wallet_id = id;
  IF NOT FOUND THEN RETURN 'no wallet'; END IF;
  RETURN wallet.currency;
END $$;
SELECT 'control', find_currency(1);
SELECT 'missing', find_currency(2);
CREATE FUNCTION count_wallets() RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  wallet wallets;
  wallet_cursor CURSOR FOR SELECT * FROM wallets;
  row_count int := 0;
BEGIN
  OPEN wallet_cursor;
  LOOP
    FETCH wallet_cursor INTO wallet;
    EXIT WHEN NOT FOUND;
    row_count := row_count + 1;
  END LOOP;
  RETURN row_count;
END $$;
SELECT 'count', count_wallets();
CREATE FUNCTION is_missing(id int) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE wallet wallets;
BEGIN
  SELECT * INTO wallet FROM wallets WHERE wallet_id = id;
  RETURN wallet IS NULL AND wallet.currency IS NULL;
END $$;
SELECT is_missing(1), is_missing(2);
CREATE FUNCTION make_wallet(code text) RETURNS wallets LANGUAGE plpgsql AS $$
DECLARE wallet wallets;
BEGIN
  wallet.wallet_id := 20;
  IF NOT wallet IS NULL THEN wallet.currency := code; END IF;
  RETURN wallet;
END $$;
SELECT make_wallet('USD');
SELECT make_wallet(NULL);
