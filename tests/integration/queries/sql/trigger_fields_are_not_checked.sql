CREATE DOMAIN cents AS int NOT NULL;
CREATE TABLE control_payments (id int PRIMARY KEY, amount int NOT NULL);
CREATE TABLE payments (id int PRIMARY KEY, amount cents);
CREATE TABLE audit (table_name text, id int, delta int);
CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO audit VALUES (TG_TABLE_NAME, COALESCE(NEW.id, OLD.id), COALESCE(NEW.amount, 0) - COALESCE(OLD.amount, 0));
  RETURN NULL;
END $$;
CREATE TRIGGER write_audit AFTER INSERT OR DELETE ON control_payments FOR EACH ROW EXECUTE FUNCTION write_audit();
CREATE TRIGGER write_audit AFTER INSERT OR DELETE ON payments FOR EACH ROW EXECUTE FUNCTION write_audit();
INSERT INTO control_payments VALUES (1, 100);
INSERT INTO payments VALUES (1, 100);
-- With a handler, the payment commits without its audit row.
CREATE OR REPLACE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO audit VALUES (TG_TABLE_NAME, COALESCE(NEW.id, OLD.id), COALESCE(NEW.amount, 0) - COALESCE(OLD.amount, 0));
  RETURN NULL;
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;
INSERT INTO payments VALUES (2, 200);
SELECT * FROM payments ORDER BY id;
SELECT * FROM audit ORDER BY table_name, id;
-- The usual migration: add a check as NOT VALID, correct the rows, validate.
CREATE DOMAIN quantity AS int;
CREATE TABLE items (id int PRIMARY KEY, amount quantity);
INSERT INTO items VALUES (1, -5);
CREATE FUNCTION record_old_amount() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO audit VALUES (TG_TABLE_NAME, OLD.id, OLD.amount);
  RETURN NULL;
END $$;
CREATE TRIGGER record_old_amount AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION record_old_amount();
ALTER DOMAIN quantity ADD CONSTRAINT is_positive CHECK (VALUE > 0) NOT VALID;
UPDATE items SET amount = 5 WHERE amount < 0;
SELECT * FROM items;
-- The parameter of an SQL function is checked again too.
CREATE DOMAIN rating AS int;
CREATE TABLE reviews (stars rating);
INSERT INTO reviews VALUES (9);
ALTER DOMAIN rating ADD CHECK (VALUE <= 5) NOT VALID;
CREATE FUNCTION clamp_rating(stars rating) RETURNS int LANGUAGE sql AS 'SELECT least(stars, 5)';
SELECT clamp_rating(stars) FROM reviews;
