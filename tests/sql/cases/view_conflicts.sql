-- ON CONFLICT DO UPDATE through a view must not change a row that the view hides.
SET client_min_messages = warning;
CREATE TABLE offers (offer_id int PRIMARY KEY, price int, code int UNIQUE);
SELECT create_distributed_table('offers', 'offer_id') \g /dev/null
CREATE VIEW open_offers AS SELECT * FROM offers WHERE price > 0;
CREATE VIEW cheap_offers AS SELECT * FROM open_offers WHERE price < 10;
CREATE VIEW no_offers AS SELECT * FROM offers WHERE false;
INSERT INTO offers VALUES (1, -1, 1), (2, NULL, 2), (3, 3, 3), (4, 40, 4);
INSERT INTO open_offers VALUES (1, 1) ON CONFLICT DO NOTHING;
INSERT INTO open_offers VALUES (1, 1) ON CONFLICT (offer_id) DO UPDATE SET price = 5 WHERE false;
INSERT INTO open_offers VALUES (9, 1, 2) ON CONFLICT (code) DO UPDATE SET price = 5;
INSERT INTO open_offers VALUES (3, -1) ON CONFLICT (offer_id) DO UPDATE SET price = 5;
INSERT INTO cheap_offers VALUES (4, 1) ON CONFLICT (offer_id) DO UPDATE SET price = 6;
INSERT INTO no_offers VALUES (5, 1) ON CONFLICT (offer_id) DO UPDATE SET price = 7;
SELECT * FROM offers ORDER BY 1;
DROP TABLE offers CASCADE;
