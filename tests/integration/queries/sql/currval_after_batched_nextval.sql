SET client_min_messages = warning;
DROP TABLE IF EXISTS issued_tickets;
CREATE TABLE issued_tickets (
  ticket_id bigserial PRIMARY KEY,
  barcode text DEFAULT 'T-' || currval('issued_tickets_ticket_id_seq'),
  seat int);
SELECT create_distributed_table('issued_tickets', 'ticket_id') \gset
-- Control: both calls are defaults, so one operator evaluates them.
INSERT INTO issued_tickets (seat) SELECT generate_series(1, 3);
SELECT 'control', * FROM issued_tickets ORDER BY seat;
INSERT INTO issued_tickets (ticket_id, seat) SELECT nextval('issued_tickets_ticket_id_seq'), seat FROM generate_series(4, 6) seat;
SELECT * FROM issued_tickets WHERE seat > 3 ORDER BY seat;
WITH numbered AS (SELECT nextval('issued_tickets_ticket_id_seq') AS ticket_id FROM generate_series(1, 3))
SELECT ticket_id, lastval() FROM numbered;
