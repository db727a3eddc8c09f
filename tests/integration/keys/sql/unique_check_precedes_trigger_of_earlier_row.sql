CREATE TABLE seats (seat_id int PRIMARY KEY, label text UNIQUE DEFERRABLE, removes_id int);
SELECT create_distributed_table('seats', 'seat_id') \gset
CREATE FUNCTION remove_seat() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN DELETE FROM seats WHERE seat_id = NEW.removes_id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER remove_seat AFTER INSERT ON seats DEFERRABLE
  FOR EACH ROW EXECUTE FUNCTION remove_seat();
INSERT INTO seats VALUES (1, 'a', 2), (2, 'a', NULL);
INSERT INTO seats VALUES (3, 'b', NULL), (4, 'b', 3);
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO seats VALUES (5, 'c', 6);
INSERT INTO seats VALUES (6, 'c', NULL);
COMMIT;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
INSERT INTO seats VALUES (7, 'c', NULL);
INSERT INTO seats VALUES (8, 'd', 7);
COMMIT;
SELECT seat_id, label FROM seats ORDER BY seat_id;
