CREATE TABLE seats (seat_id int PRIMARY KEY);
CREATE TABLE choices (choice_id int PRIMARY KEY, buyer_id int, seat_id int REFERENCES seats);
INSERT INTO seats VALUES (1), (2);
CREATE FUNCTION delete_earlier_choices() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM choices WHERE buyer_id = NEW.buyer_id; RETURN NEW; END';
CREATE TRIGGER delete_earlier_choices BEFORE INSERT ON choices FOR EACH ROW EXECUTE FUNCTION delete_earlier_choices();
INSERT INTO choices VALUES (1, 10, 2), (2, 10, 1);
SELECT 'control', * FROM choices WHERE buyer_id = 10;
INSERT INTO choices VALUES (3, 20, 99), (4, 20, 2);
SELECT 'deleted by the trigger', * FROM choices WHERE buyer_id = 20;
DROP TRIGGER delete_earlier_choices ON choices;
CREATE FUNCTION assign_seat(choice int) RETURNS int LANGUAGE sql
  AS 'UPDATE choices SET seat_id = 1 WHERE choice_id = choice RETURNING seat_id';
INSERT INTO choices VALUES (5, 30, 0) RETURNING 'corrected by the function', assign_seat(choice_id);
