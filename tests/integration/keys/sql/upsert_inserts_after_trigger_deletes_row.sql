CREATE TABLE balances (account_id int PRIMARY KEY, cents int);
INSERT INTO balances VALUES (1, 100);
CREATE FUNCTION delete_row() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM balances WHERE account_id = OLD.account_id; RETURN NEW; END';
CREATE TRIGGER delete_row BEFORE UPDATE ON balances FOR EACH ROW EXECUTE FUNCTION delete_row();
INSERT INTO balances VALUES (1, 5) ON CONFLICT (account_id) DO UPDATE SET cents = balances.cents + excluded.cents;
TABLE balances;
