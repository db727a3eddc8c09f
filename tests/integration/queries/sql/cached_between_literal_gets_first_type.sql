SET client_min_messages = warning;
SET timezone = 'UTC';
DROP TABLE IF EXISTS ticket_sales;
CREATE TABLE ticket_sales (sale_id int PRIMARY KEY, opens_on date, closes_at timestamptz, sold_count int);
SELECT create_distributed_table('ticket_sales', 'sale_id') \gset
INSERT INTO ticket_sales VALUES (1, '2025-06-01', '2025-06-10 12:00', 0);
-- Control: the same condition as two comparisons.
SELECT 'control', count(*) FROM ticket_sales WHERE '2025-06-10 18:01' >= opens_on AND '2025-06-10 18:01' <= closes_at;
SELECT 'control', count(*) FROM ticket_sales WHERE '2025-06-10 18:02' >= opens_on AND '2025-06-10 18:02' <= closes_at;
SELECT 'control', count(*) FROM ticket_sales WHERE '2025-06-10 18:03' >= opens_on AND '2025-06-10 18:03' <= closes_at;
SELECT 'control', count(*) FROM ticket_sales WHERE '2025-06-10 18:04' >= opens_on AND '2025-06-10 18:04' <= closes_at;
-- The sale closed at 12:00, so none of these statements may update it.
UPDATE ticket_sales SET sold_count = sold_count + 1 WHERE sale_id = 1 AND '2025-06-10 18:01' BETWEEN opens_on AND closes_at;
UPDATE ticket_sales SET sold_count = sold_count + 1 WHERE sale_id = 1 AND '2025-06-10 18:02' BETWEEN opens_on AND closes_at;
UPDATE ticket_sales SET sold_count = sold_count + 1 WHERE sale_id = 1 AND '2025-06-10 18:03' BETWEEN opens_on AND closes_at;
UPDATE ticket_sales SET sold_count = sold_count + 1 WHERE sale_id = 1 AND '2025-06-10 18:04' BETWEEN opens_on AND closes_at;
UPDATE ticket_sales SET sold_count = sold_count + 1 WHERE sale_id = 1 AND '2025-06-10 18:05' BETWEEN opens_on AND closes_at;
SELECT 'sold_count', sold_count FROM ticket_sales;
