SELECT 'an index that is older than the primary key';
CREATE TABLE buyers (id int NOT NULL, parent_id int);
CREATE UNIQUE INDEX buyer_index ON buyers (id);
ALTER TABLE buyers ADD PRIMARY KEY (id);
ALTER TABLE buyers ADD FOREIGN KEY (parent_id) REFERENCES buyers (id);
CREATE TABLE carts (buyer_id int REFERENCES buyers (id));
ALTER TABLE buyers ALTER id TYPE bigint;
DROP INDEX buyer_index CASCADE;
INSERT INTO carts VALUES (1) RETURNING *;
INSERT INTO buyers VALUES (1, 2) RETURNING *;

SELECT 'an index that is older than a unique constraint';
CREATE TABLE venues (id int);
CREATE UNIQUE INDEX venue_index ON venues (id);
ALTER TABLE venues ADD UNIQUE (id);
CREATE TABLE events (venue_id int REFERENCES venues (id));
ALTER TABLE events ALTER venue_id TYPE bigint;
SELECT conindid::regclass FROM pg_constraint WHERE conrelid = 'events'::regclass;
ALTER TABLE venues ALTER id TYPE bigint;
SELECT conindid::regclass FROM pg_constraint WHERE conrelid = 'events'::regclass;

SELECT 'a unique constraint that is older than the primary key';
CREATE TABLE shops (id int NOT NULL UNIQUE);
ALTER TABLE shops ADD PRIMARY KEY (id);
CREATE TABLE sales (shop_id int REFERENCES shops);
ALTER TABLE shops ALTER id TYPE bigint;
SELECT conindid::regclass FROM pg_constraint WHERE conrelid = 'sales'::regclass;
