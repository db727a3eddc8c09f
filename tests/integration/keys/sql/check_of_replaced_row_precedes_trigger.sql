CREATE TABLE sellers (seller_id int PRIMARY KEY);
CREATE TABLE wallets (seller_id int PRIMARY KEY);
CREATE TABLE credits (credit_id int PRIMARY KEY, seller_id int REFERENCES wallets INITIALLY DEFERRED, cents int);
CREATE FUNCTION create_wallet() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO wallets VALUES (NEW.seller_id); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER create_wallet AFTER INSERT ON sellers INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION create_wallet();
BEGIN;
INSERT INTO credits VALUES (10, 1, 0);
DELETE FROM credits;
INSERT INTO sellers VALUES (1);
INSERT INTO credits VALUES (11, 1, 5);
COMMIT;
SELECT count(*) FROM credits;
