SET client_min_messages = warning;
SET timezone = 'UTC';
DROP TABLE IF EXISTS promotions, launch_offers CASCADE;
CREATE TABLE promotions (promotion_id int PRIMARY KEY, opens_on date, closes_at timestamp);
INSERT INTO promotions VALUES (1, '2025-06-01', '2025-06-10 12:00'), (2, '2025-06-01', '2025-06-10 20:00');
-- Control: the query without the view.
SELECT 'control', promotion_id FROM promotions WHERE '2025-06-10 18:30' BETWEEN opens_on AND closes_at;
CREATE VIEW evening_promotions AS
  SELECT promotion_id FROM promotions WHERE '2025-06-10 18:30' BETWEEN opens_on AND closes_at;
SELECT 'view', promotion_id FROM evening_promotions ORDER BY promotion_id;
CREATE TABLE launch_offers (opens_on date, closes_at timestamp, CHECK ('2025-06-10 18:30' BETWEEN opens_on AND closes_at));
INSERT INTO launch_offers VALUES ('2025-06-01', '2025-06-10 12:00');
SELECT 'rows that violate the check', count(*) FROM launch_offers;
