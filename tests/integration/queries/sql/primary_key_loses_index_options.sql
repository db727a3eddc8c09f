CREATE TABLE items (id int NOT NULL, code int);
CREATE UNIQUE INDEX items_pkey ON items (id) WITH (fillfactor = 70);
ALTER TABLE items ADD PRIMARY KEY USING INDEX items_pkey;
SELECT reloptions FROM pg_class WHERE relname = 'items_pkey';
