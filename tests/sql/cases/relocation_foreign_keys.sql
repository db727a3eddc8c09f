-- An update of the distribution column checks a NOT VALID foreign key only if it changes the key.
CREATE TABLE sellers (id int PRIMARY KEY);
CREATE TABLE sales (id int PRIMARY KEY, buyer_id int, seller_id int, agent_id int REFERENCES sellers);
SELECT create_distributed_table('sales', 'buyer_id') \g /dev/null
INSERT INTO sellers VALUES (1);
INSERT INTO sales SELECT n, n, 9, 1 FROM generate_series(1, 8) n;
ALTER TABLE sales ADD FOREIGN KEY (seller_id) REFERENCES sellers NOT VALID;
UPDATE sales SET buyer_id = buyer_id + 10;
\echo :ROW_COUNT
UPDATE sales SET buyer_id = 50, seller_id = seller_id WHERE id = 1 RETURNING *;
UPDATE sales SET buyer_id = 51, seller_id = 8 WHERE id = 2;
UPDATE sales SET buyer_id = 51, agent_id = 8 WHERE id = 2;
UPDATE sales SET buyer_id = 52, seller_id = 1 WHERE id = 3;
INSERT INTO sales VALUES (4, 53, 1, 1) ON CONFLICT (id) DO UPDATE SET buyer_id = excluded.buyer_id;
INSERT INTO sales VALUES (5, 54, 7, 1) ON CONFLICT (id) DO UPDATE SET buyer_id = 54, seller_id = 7;
SELECT * FROM sales ORDER BY id;
DROP TABLE sales, sellers;
