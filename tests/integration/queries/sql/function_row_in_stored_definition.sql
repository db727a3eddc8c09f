CREATE TABLE items AS SELECT 1 AS id, 5 AS price;
CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items';
CREATE FUNCTION get_price(item items) RETURNS int LANGUAGE sql AS 'SELECT item.price';
CREATE VIEW aliased AS SELECT to_jsonb(r), number, get_price(r) FROM list_items() r (number);
CREATE VIEW swapped AS
  SELECT (s.r).id, s.id AS other FROM (SELECT r, id FROM list_items() r (price, id)) s;
CREATE VIEW expanded AS SELECT (s.r).* FROM (SELECT r FROM list_items() r (number)) s;
CREATE VIEW direct AS SELECT (r).*, (r).number AS again FROM list_items() r (number);
CREATE VIEW joined AS SELECT json_agg(r) FROM items LEFT JOIN list_items() r (number) ON number = 1;
CREATE VIEW numbered AS SELECT to_jsonb(r), r::text FROM list_items() WITH ORDINALITY r;
CREATE VIEW numbered_aliases AS SELECT to_jsonb(r), n FROM list_items() WITH ORDINALITY r (a, b, n);
CREATE VIEW numbered_fields AS
  SELECT (s.r).*, (s.r).ordinality AS n FROM (SELECT r FROM list_items() WITH ORDINALITY r (a)) s;
CREATE FUNCTION get_document() RETURNS jsonb RETURN (SELECT to_jsonb(r) FROM list_items() r);
CREATE FUNCTION get_row_type() RETURNS text RETURN (SELECT pg_typeof(r)::text FROM list_items() r);
CREATE FUNCTION get_item() RETURNS items RETURN (SELECT r FROM list_items() r);
\set read_all 'TABLE aliased; TABLE swapped; SELECT to_jsonb(v) FROM expanded v; SELECT to_jsonb(v) FROM direct v; TABLE joined; TABLE numbered; TABLE numbered_aliases; SELECT to_jsonb(v) FROM numbered_fields v; SELECT get_document(), get_row_type(), get_item();'
:read_all
ALTER TABLE items ADD label text DEFAULT 'b';
:read_all
CREATE FUNCTION get_aliased() RETURNS text
  RETURN (SELECT to_jsonb(r)::text || pg_typeof(r) || number FROM list_items() r (number));
CREATE FUNCTION list_fields() RETURNS SETOF jsonb BEGIN ATOMIC
  SELECT to_jsonb(t) FROM (SELECT (s.r).* FROM (SELECT r FROM list_items() r (number)) s) t;
  END;
CREATE FUNCTION get_numbered() RETURNS jsonb
  RETURN (SELECT to_jsonb(r) FROM list_items() WITH ORDINALITY r (number));
SELECT get_aliased(), get_numbered();
SELECT list_fields();
