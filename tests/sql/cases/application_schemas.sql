-- Forms that the migrations of real programs use.
CREATE TYPE "ReviewStatus" AS ENUM ('open', 'closed');
CREATE FUNCTION are_tags_valid(tags jsonb) RETURNS boolean LANGUAGE sql AS $$
  SELECT bool_and(jsonb_typeof(value) = 'string' AND char_length(value::text) <= 6) FROM jsonb_array_elements(tags) $$;
CREATE FUNCTION sum_capped(amounts int[], cap int) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT coalesce(sum(CASE amount WHEN 0 THEN 1 ELSE least(amount, cap) END), 0) + count(*) FROM unnest(amounts) amount $$;
CREATE TABLE reviews (id int PRIMARY KEY, status "ReviewStatus" DEFAULT "ReviewStatus"('open'),
  tags jsonb CHECK (are_tags_valid(tags)), amounts int[] CHECK (sum_capped(amounts, id + id + id + id + id + id) < 20));
SELECT create_distributed_table('reviews', 'id') \g /dev/null
INSERT INTO reviews (id, tags, amounts) VALUES (1, '["a"]', '{100,100}'), (2, '[]', '{}'), (3, NULL, '{{1,3},{0,2}}');
INSERT INTO reviews (id, tags) VALUES (4, '["a", 1]');
INSERT INTO reviews (id, tags) VALUES (4, '{}');
UPDATE reviews SET amounts = '{100,100}' WHERE id = 2;
ALTER TABLE reviews ADD first_status "ReviewStatus" NOT NULL DEFAULT "ReviewStatus"('closed');
ALTER TYPE "ReviewStatus" RENAME TO review_status;
ALTER TYPE review_status RENAME VALUE 'open' TO 'pending';
INSERT INTO reviews (id) VALUES (5);
SELECT * FROM reviews ORDER BY id;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'reviews'::regclass ORDER BY adnum;
SELECT ctid = (SELECT ctid FROM reviews WHERE id = 1) AS is_first, count(*) FROM reviews GROUP BY ctid ORDER BY 1;
CREATE INDEX review_order ON reviews (status DESC, id NULLS FIRST) INCLUDE (amounts);
CREATE INDEX review_tags ON reviews USING gin (tags);
SELECT name, number, array_agg(pg_index_column_has_property(name::regclass, number, property) ORDER BY property)
FROM unnest('{review_order,review_tags,reviews_pkey,reviews}'::text[]) name, generate_series(0, 4) number,
  unnest('{asc,desc,nulls_first,nulls_last,orderable}'::text[]) property GROUP BY 1, 2 ORDER BY 1, 2;
CREATE VIEW review_counts AS SELECT count(*) FROM reviews;
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_row INSTEAD OF UPDATE ON review_counts FOR EACH ROW EXECUTE FUNCTION skip_row();
SELECT column_name, is_updatable FROM information_schema.columns WHERE table_name = 'review_counts';
SELECT count(*) FROM pg_class WHERE relkind IN ('r', 'v') AND reltype NOT IN (SELECT oid FROM pg_type);
DROP TABLE reviews CASCADE;
DROP FUNCTION are_tags_valid, sum_capped, skip_row;
DROP TYPE review_status;
