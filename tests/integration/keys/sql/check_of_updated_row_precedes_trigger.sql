CREATE TABLE sellers (seller_id int PRIMARY KEY);
CREATE TABLE wallets (seller_id int PRIMARY KEY);
CREATE TABLE credits (credit_id int PRIMARY KEY, seller_id int REFERENCES wallets INITIALLY DEFERRED, cents int);
CREATE FUNCTION create_wallet() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO wallets VALUES (NEW.seller_id); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER create_wallet AFTER INSERT ON sellers INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION create_wallet();
BEGIN;
INSERT INTO credits VALUES (10, 1, 0);
INSERT INTO sellers VALUES (1);
UPDATE credits SET cents = 5;
COMMIT;
SELECT count(*) FROM credits;
-- The later check still finds an orphan.
BEGIN;
INSERT INTO credits VALUES (20, 2, 0);
INSERT INTO sellers VALUES (3);
UPDATE credits SET cents = 6;
COMMIT;
-- Without the update, the check precedes the trigger.
BEGIN;
INSERT INTO credits VALUES (40, 4, 0);
INSERT INTO sellers VALUES (4);
COMMIT;
SELECT count(*) FROM credits;
