CREATE TABLE orders (id int PRIMARY KEY, buyer_id int NOT NULL);
CREATE TABLE payments (id int, order_id int REFERENCES orders ON DELETE CASCADE);
INSERT INTO orders VALUES (1, 1), (2, 2);
INSERT INTO payments VALUES (1, 1), (2, 2);
CREATE UNIQUE INDEX ON orders (id);
ALTER TABLE orders DROP CONSTRAINT orders_pkey;
ALTER TABLE orders DROP CONSTRAINT orders_pkey CASCADE;
ALTER TABLE orders ADD PRIMARY KEY (buyer_id, id);
DELETE FROM orders WHERE id = 1;
SELECT count(*) FROM payments;

SELECT 'a later primary key';
CREATE TABLE seats (id int);
CREATE UNIQUE INDEX first_index ON seats (id);
CREATE TABLE tickets (seat_id int REFERENCES seats (id));
ALTER TABLE seats ADD PRIMARY KEY (id);
SELECT conindid::regclass FROM pg_constraint WHERE conname = 'tickets_seat_id_fkey';
ALTER TABLE seats DROP CONSTRAINT seats_pkey CASCADE;
INSERT INTO tickets VALUES (1) RETURNING *;
ALTER TABLE seats ADD PRIMARY KEY (id);
DROP INDEX first_index CASCADE;
INSERT INTO tickets VALUES (1) RETURNING *;

SELECT 'an index that becomes the primary key';
CREATE TABLE venues (id int);
CREATE UNIQUE INDEX venue_index ON venues (id);
CREATE TABLE events (venue_id int REFERENCES venues (id));
ALTER TABLE venues ADD PRIMARY KEY USING INDEX venue_index;
INSERT INTO events VALUES (1) RETURNING *;

SELECT 'a unique key that is older than the primary key';
CREATE TABLE buyers (id int NOT NULL UNIQUE);
ALTER TABLE buyers ADD PRIMARY KEY (id);
CREATE TABLE carts (buyer_id int REFERENCES buyers (id));
ALTER TABLE buyers DROP CONSTRAINT buyers_pkey CASCADE;
INSERT INTO carts VALUES (1) RETURNING *;
