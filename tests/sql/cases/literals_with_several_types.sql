-- BETWEEN and IN parse a literal once for each type that it is compared with.
SET client_min_messages = warning;
SET timezone = 'UTC';
CREATE TABLE sales (id int PRIMARY KEY, opens_on date, local_end timestamp, closes_at timestamptz);
SELECT create_distributed_table('sales', 'id') \g /dev/null
INSERT INTO sales VALUES (1, '2025-06-01', '2025-06-10 12:00', '2025-06-10 12:00'),
    (2, '2025-06-10', '2025-06-10 23:00', '2025-06-11 06:00'),
    (3, '2025-06-11', '2025-06-10 23:00', '2025-06-11 07:00');
SELECT id FROM sales WHERE '2025-06-10 23:00-07' BETWEEN opens_on AND closes_at ORDER BY 1;
SELECT id FROM sales WHERE '2025-06-10 23:00-07' BETWEEN local_end AND closes_at ORDER BY 1;
SELECT id FROM sales WHERE '2025-06-10 23:00' IN (opens_on, local_end) ORDER BY 1;
SELECT id FROM sales WHERE opens_on = date('2025-06-10 23:00-07');
SELECT count(*) FROM (SELECT 0 FROM sales WHERE id = 9
    UNION DISTINCT SELECT DISTINCT ON (1) id FROM sales) AS ids;
SET datestyle = 'ISO, DMY';
CREATE VIEW open_sales AS SELECT id,
    '10/06/2025 23:00-07' BETWEEN opens_on AND closes_at AS is_open,
    '10/06/2025 23:00' NOT BETWEEN SYMMETRIC closes_at AND opens_on AS is_closed,
    ('10/06/2025 23:00', 3) IN ((opens_on, id), (local_end, id)) AS is_listed FROM sales;
SET datestyle = 'ISO, MDY';
SET timezone = 'Asia/Tokyo';
SELECT * FROM open_sales ORDER BY id;
CREATE TABLE holds (id int, expiry interval minute DEFAULT '15', step interval hour DEFAULT '2');
ALTER TABLE holds ALTER expiry TYPE interval, ALTER step TYPE text;
INSERT INTO holds VALUES (1) RETURNING *;
DROP TABLE sales, holds CASCADE;
