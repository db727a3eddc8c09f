SET client_min_messages = error;
CREATE TABLE tickets (id int PRIMARY KEY, barcode varchar(10) NOT NULL);
CREATE UNLOGGED TABLE drafts (id int);
CREATE VIEW ticket_ids AS SELECT id FROM tickets;
SELECT pg_relation_is_publishable('tickets'), pg_relation_is_publishable('drafts'),
  pg_relation_is_publishable('ticket_ids'), pg_relation_is_publishable('pg_class');

CREATE UNIQUE INDEX barcodes ON tickets (barcode);
ALTER TABLE tickets REPLICA IDENTITY USING INDEX barcodes;
ALTER TABLE tickets ALTER barcode TYPE varchar(20);
SELECT indisreplident FROM pg_index WHERE indexrelid = 'barcodes'::regclass;

CREATE PUBLICATION sales FOR TABLE tickets;
COMMENT ON PUBLICATION sales IS 'for the warehouse';
SELECT obj_description(oid, 'pg_publication') FROM pg_publication;

CREATE ROLE publisher;
CREATE ROLE publisher_group;
GRANT publisher_group TO publisher;
ALTER PUBLICATION sales OWNER TO publisher;
SET ROLE publisher;
ALTER PUBLICATION sales OWNER TO publisher_group;
REASSIGN OWNED BY publisher TO publisher_group;
RESET ROLE;
SELECT pubowner::regrole FROM pg_publication;
DROP PUBLICATION sales;
DROP ROLE publisher, publisher_group;
