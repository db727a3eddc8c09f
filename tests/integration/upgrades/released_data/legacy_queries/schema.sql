CREATE TYPE tier AS ENUM ('floor', 'box');
CREATE TABLE items (id int, price int, tier tier);
INSERT INTO items VALUES (1, 5, 'box');
CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM public.items';

-- (alias).* has the declared names.
CREATE VIEW expanded_rows AS
    SELECT id, price FROM (SELECT (item).* FROM items item (price, id) WHERE tier = 'box') AS rows;

-- The aliases of a function rename the fields of its row, unless it is a scalar.
CREATE VIEW documents AS SELECT to_jsonb(r) AS document, number FROM list_items() r (number);
CREATE VIEW fields AS
    SELECT (s.x).a, (s.y).b FROM (SELECT x, y FROM list_items() x (a), list_items() y (id, b)) s;
CREATE VIEW scalars AS SELECT to_jsonb(g) FROM generate_series(1, 2) g (number);
CREATE VIEW early_view AS SELECT 1 AS a;
CREATE OR REPLACE VIEW early_view AS
    SELECT a + (s.r).c AS a FROM fields, (SELECT r FROM list_items() r (c)) s;
CREATE FUNCTION get_document(addend int) RETURNS jsonb
    RETURN (SELECT to_jsonb(r) || to_jsonb(number + addend) FROM list_items() r (number));
CREATE VIEW called_documents AS SELECT get_document(1);

-- A column of an OUT parameter has its domain's base type.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE FUNCTION get_type_name(positive) RETURNS text LANGUAGE sql AS $$SELECT 'positive'$$;
CREATE FUNCTION get_type_name(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$;
CREATE FUNCTION list_prices() RETURNS TABLE (price positive, id int) LANGUAGE sql AS 'SELECT 1, 1';
CREATE VIEW prices AS SELECT * FROM list_prices();
CREATE VIEW type_names AS SELECT get_type_name(price) FROM prices;
CREATE VIEW pairs AS
    SELECT get_type_name(price) AS a, get_type_name(1::positive) AS b FROM list_prices();

-- The LSNs of slots are text.
CREATE VIEW slots AS
    SELECT coalesce(max(confirmed_flush_lsn), 'none') AS lsn, max(length(restart_lsn))
    FROM pg_replication_slots WHERE restart_lsn <> '';
CREATE FUNCTION get_lsn() RETURNS text
    RETURN (SELECT coalesce(min(s.restart_lsn), 'none') FROM pg_replication_slots s);
