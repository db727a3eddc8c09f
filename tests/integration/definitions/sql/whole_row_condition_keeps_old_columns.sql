-- A WHEN condition on a whole row follows RENAME COLUMN.
CREATE TABLE listings (listing_id int PRIMARY KEY, price_cents int, seen int);
CREATE TABLE listing_changes (trigger_name text, price_cents int);
INSERT INTO listings VALUES (1, 100, 0);
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO listing_changes VALUES (TG_NAME, NEW.price_cents); RETURN NULL; END';
CREATE TRIGGER created_before AFTER UPDATE ON listings FOR EACH ROW
  WHEN (to_jsonb(OLD) - 'view_count' <> to_jsonb(NEW) - 'view_count') EXECUTE FUNCTION record_change();
ALTER TABLE listings RENAME COLUMN seen TO view_count;
CREATE TRIGGER control AFTER UPDATE ON listings FOR EACH ROW
  WHEN (to_jsonb(NEW) - 'view_count' <> to_jsonb(OLD) - 'view_count') EXECUTE FUNCTION record_change();
UPDATE listings SET view_count = view_count + 1;
UPDATE listings SET price_cents = 200;
SELECT * FROM listing_changes ORDER BY 1, 2;
