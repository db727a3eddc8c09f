SET client_min_messages = warning;
DROP TABLE IF EXISTS tickets, listings;
CREATE TABLE listings (id int PRIMARY KEY);
CREATE TABLE tickets (id int PRIMARY KEY, listing_id int);
ALTER TABLE tickets ADD FOREIGN KEY (listing_id) REFERENCES listings
  DEFERRABLE INITIALLY DEFERRED NOT VALID;
BEGIN;
INSERT INTO tickets VALUES (1, 7);
SELECT create_distributed_table('tickets', 'id');
COMMIT;
SELECT count(*) FROM tickets;
