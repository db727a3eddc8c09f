CREATE TABLE seat_holds (seat_id int PRIMARY KEY, buyer_id int);
CREATE TABLE tickets (seat_id int PRIMARY KEY, buyer_id int);
CREATE TABLE seats (seat_id int PRIMARY KEY, state text);
SELECT create_distributed_table('seat_holds', 'seat_id') \gset
SELECT create_distributed_table('tickets', 'seat_id') \gset
CREATE FUNCTION set_seat_state() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE seats SET state = TG_ARGV[0] WHERE seat_id = coalesce(NEW.seat_id, OLD.seat_id);
  RETURN NULL;
END $$;
CREATE TRIGGER free_seat AFTER DELETE ON seat_holds FOR EACH ROW EXECUTE FUNCTION set_seat_state('free');
CREATE TRIGGER sell_seat AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION set_seat_state('sold');
INSERT INTO seats VALUES (1, 'held'), (2, 'held');
INSERT INTO seat_holds VALUES (1, 10), (2, 20);
DELETE FROM seat_holds WHERE seat_id = 1;
INSERT INTO tickets VALUES (1, 10);
SELECT 'control', state FROM seats WHERE seat_id = 1;
WITH released AS (DELETE FROM seat_holds WHERE seat_id = 2 RETURNING *)
INSERT INTO tickets SELECT * FROM released;
SELECT 'state', state FROM seats WHERE seat_id = 2;
