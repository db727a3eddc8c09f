CREATE TABLE sellers (seller_id int PRIMARY KEY);
CREATE TABLE wallets (seller_id int PRIMARY KEY);
CREATE TABLE credits (credit_id int PRIMARY KEY, seller_id int REFERENCES wallets DEFERRABLE INITIALLY DEFERRED);
SELECT create_distributed_table('sellers', 'seller_id') \g /dev/null
SELECT create_distributed_table('wallets', 'seller_id') \g /dev/null
SELECT create_distributed_table('credits', 'credit_id') \g /dev/null
CREATE FUNCTION create_wallet() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO wallets VALUES (NEW.seller_id);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER create_wallet AFTER INSERT ON sellers DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION create_wallet();
BEGIN;
INSERT INTO sellers VALUES (1);
INSERT INTO credits VALUES (10, 1);
COMMIT;
SELECT count(*) FROM credits;
