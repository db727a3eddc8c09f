SET client_min_messages = warning;
DROP TABLE IF EXISTS sold_tickets;
CREATE TABLE sold_tickets (ticket_id int PRIMARY KEY, sale_day int);
SELECT create_distributed_table('sold_tickets', 'ticket_id') \gset
INSERT INTO sold_tickets VALUES (1, 2), (2, 2), (3, 4), (4, 4), (5, 4), (6, 6);
-- Control: an aggregate of an expression is not decorrelated.
SELECT 'control', ARRAY(SELECT (SELECT count(ticket_id + 0) FROM sold_tickets WHERE sale_day = d) FROM generate_series(1, 7) d);
SELECT 'sales per day', ARRAY(SELECT (SELECT count(*) FROM sold_tickets WHERE sale_day = d) FROM generate_series(1, 7) d);
SELECT 'json', json_agg(json_build_array(d, (SELECT count(*) FROM sold_tickets WHERE sale_day = d)))
FROM (SELECT d FROM generate_series(1, 4) d ORDER BY d DESC) days;
SELECT 'first day with under 3 sales', d FROM (SELECT d FROM generate_series(1, 7) d ORDER BY d DESC) days
WHERE (SELECT count(*) FROM sold_tickets WHERE sale_day = d) < 3 LIMIT 1;
