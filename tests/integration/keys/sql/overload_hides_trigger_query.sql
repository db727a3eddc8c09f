CREATE TABLE bids (bid_id int PRIMARY KEY, lot text, bid_count bigint);
CREATE FUNCTION count_bids(lot_name text, minimum_id int) RETURNS bigint LANGUAGE sql
  AS 'SELECT count(*) FROM bids WHERE lot = lot_name AND bid_id >= minimum_id';
CREATE FUNCTION length(lot_name text, minimum_id int) RETURNS bigint LANGUAGE sql
  AS 'SELECT count(*) FROM bids WHERE lot = lot_name AND bid_id >= minimum_id';
CREATE FUNCTION number_bid() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.bid_count := count_bids(NEW.lot, 0); RETURN NEW; END';
CREATE TRIGGER number_bid BEFORE INSERT ON bids FOR EACH ROW EXECUTE FUNCTION number_bid();
INSERT INTO bids VALUES (1, 'a'), (2, 'a'), (3, 'a');
SELECT 'control', array_agg(bid_count ORDER BY bid_id) FROM bids WHERE lot = 'a';
CREATE OR REPLACE FUNCTION number_bid() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.bid_count := length(NEW.lot, 0); RETURN NEW; END';
INSERT INTO bids VALUES (4, 'b'), (5, 'b'), (6, 'b');
SELECT 'counts', array_agg(bid_count ORDER BY bid_id) FROM bids WHERE lot = 'b';
