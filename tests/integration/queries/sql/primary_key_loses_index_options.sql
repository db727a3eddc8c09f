CREATE TABLE items (id int NOT NULL, code int);
CREATE UNIQUE INDEX items_pkey ON items (id) WITH (fillfactor = 70);
ALTER TABLE items ADD PRIMARY KEY USING INDEX items_pkey;
SELECT reloptions FROM pg_class WHERE relname = 'items_pkey';
CREATE TABLE copies (LIKE items INCLUDING INDEXES);
CREATE TABLE orders (id int PRIMARY KEY WITH (fillfactor = 80, deduplicate_items = off));
ALTER TABLE orders ALTER id TYPE bigint;
ALTER TABLE items DROP CONSTRAINT items_pkey;
ALTER TABLE items ADD PRIMARY KEY (code);
SELECT pg_get_indexdef(oid), reloptions FROM pg_class
WHERE relname IN ('copies_pkey', 'items_pkey', 'orders_pkey') ORDER BY relname;
CREATE TABLE invalid (id int, PRIMARY KEY (id) WITH (fillfactor = 5));
