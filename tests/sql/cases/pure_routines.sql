-- Functions that cannot be inlined, in checks, indexes, generated columns and domains.
SET client_min_messages = warning;
CREATE SCHEMA pure;
SET search_path = pure;

CREATE FUNCTION is_luhn(number text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
    total int := 0;
    digit int;
BEGIN
    FOR position IN REVERSE length(number)..1 LOOP
        digit := substr(number, position, 1);
        IF (length(number) - position) % 2 = 1 THEN digit := digit * 2; END IF;
        total := total + CASE WHEN digit > 9 THEN digit - 9 ELSE digit END;
    END LOOP;
    RETURN total % 10 = 0;
EXCEPTION WHEN invalid_text_representation THEN
    RETURN false;
END $$;
CREATE FUNCTION convert_letter(letter text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    CASE
        WHEN letter ~ '[0-9]' THEN RETURN letter;
        WHEN letter ~ '[A-Z]' THEN RETURN ascii(letter) - 55;
        ELSE RAISE 'invalid character "%"', letter USING ERRCODE = '22023';
    END CASE;
END $$;
-- It is not declared IMMUTABLE, which a check does not need.
CREATE FUNCTION is_iban(account text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    letter text;
    remainder numeric := 0;
BEGIN
    IF account IS NULL THEN RETURN true; END IF;
    FOREACH letter IN ARRAY regexp_split_to_array(substr(account, 5) || left(account, 4), '') LOOP
        CONTINUE WHEN letter = ' ';
        remainder := (remainder || convert_letter(letter))::numeric % 97;
    END LOOP;
    RAISE DEBUG 'remainder %', remainder;
    RETURN remainder = 1;
END $$;
CREATE FUNCTION split_words(title text, min_length int DEFAULT 1) RETURNS SETOF text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    word record;
BEGIN
    FOR word IN SELECT lower(part) AS value FROM regexp_split_to_table(title, '\W+') part LOOP
        IF length(word.value) >= min_length THEN RETURN NEXT word.value; END IF;
    END LOOP;
END $$;
CREATE FUNCTION make_slug(title text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    WITH words AS (SELECT * FROM split_words(title) WITH ORDINALITY AS word (value, position))
    SELECT string_agg(value, '-' ORDER BY position) FROM words $$;
CREATE FUNCTION sort_elements(elements anyarray) RETURNS anyarray LANGUAGE sql IMMUTABLE
    AS 'SELECT ARRAY(SELECT DISTINCT unnest(elements) ORDER BY 1)';
CREATE FUNCTION compute_divisor(first int, second int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    ASSERT first >= 0, 'negative';
    IF second = 0 THEN RETURN first; END IF;
    RETURN compute_divisor(second, first % second);
END $$;

CREATE DOMAIN iban AS text CHECK (is_iban(VALUE));
CREATE TABLE sellers (
    id int PRIMARY KEY, card text CHECK (is_luhn(card)), account iban, title text, tags int[],
    slug text GENERATED ALWAYS AS (make_slug(title)) STORED);
SELECT create_distributed_table('sellers', 'id') \g /dev/null
CREATE UNIQUE INDEX sellers_slug ON sellers (make_slug(title));
INSERT INTO sellers VALUES (1, '79927398713', 'GB82 WEST 1234 5698 7654 32', 'Old  Books!', '{3,1,3}'),
    (2, NULL, NULL, 'New books', '{2}');
INSERT INTO sellers (id, card) VALUES (3, '79927398710');
INSERT INTO sellers (id, card) VALUES (3, 'seven');
INSERT INTO sellers (id, account) VALUES (3, 'GB83WEST12345698765432');
INSERT INTO sellers (id, account) VALUES (3, 'GB82-WEST');
INSERT INTO sellers (id, title) VALUES (3, 'old books');
INSERT INTO sellers (id, title) VALUES (3, 'OLD, BOOKS') ON CONFLICT (make_slug(title))
    DO UPDATE SET title = excluded.title || ' 2' RETURNING id, slug;
INSERT INTO sellers (id, title) VALUES (2, 'Maps & charts') ON CONFLICT (id)
    DO UPDATE SET title = excluded.title RETURNING id, slug;
UPDATE sellers SET card = card || '1';
UPDATE sellers SET account = account || '?';
UPDATE sellers SET title = 'maps charts' WHERE id = 1;
UPDATE sellers SET id = 12, title = title || ' shop' WHERE id = 2 RETURNING slug;
MERGE INTO sellers USING (VALUES (1, 'Rare books', '18'), (4, 'Toys', '26')) AS source (id, title, card)
    ON sellers.id = source.id
    WHEN MATCHED THEN UPDATE SET title = source.title, card = source.card
    WHEN NOT MATCHED THEN INSERT (id, title, card) VALUES (source.id, source.title, source.card);
COPY sellers (id, card, title, tags) FROM STDIN;
5	34	Garden tools	{1,3}
\.
COPY sellers (id, card, title) FROM STDIN;
6	35	Lamps
\.
SELECT * FROM sellers ORDER BY id;
SELECT id FROM sellers WHERE make_slug(title) = make_slug('garden TOOLS');

-- Existing rows.
CREATE UNIQUE INDEX ON sellers (sort_elements(tags));
CREATE INDEX CONCURRENTLY sellers_tags ON sellers (sort_elements(tags)) WHERE is_luhn(card);
SELECT id FROM sellers WHERE sort_elements(tags) = '{1,3}' AND is_luhn(card) ORDER BY id;
ALTER TABLE sellers ADD CHECK (compute_divisor(id, 12) < 12);
ALTER TABLE sellers ADD CHECK (compute_divisor(id, 12) <= 12);
ALTER TABLE sellers ADD divisor int GENERATED ALWAYS AS (compute_divisor(id, 20)) STORED;
INSERT INTO sellers (id) VALUES (-1);
ALTER TABLE sellers ALTER card TYPE varchar(30);
ALTER DOMAIN iban ADD CHECK (is_luhn(VALUE));
REINDEX TABLE sellers;
DELETE FROM sellers WHERE make_slug(title) = 'toys' RETURNING id, divisor;
INSERT INTO sellers (id, title) VALUES (8, 'Toys') RETURNING slug, divisor;
CREATE TABLE buyers (LIKE sellers INCLUDING ALL);
INSERT INTO buyers (id, card) VALUES (1, '19');
INSERT INTO buyers (id, title) VALUES (2, 'A b') RETURNING slug;
INSERT INTO buyers (id, title) VALUES (3, 'a B');

-- A new version of a callee applies at once.
CREATE OR REPLACE FUNCTION convert_letter(letter text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    WHILE letter = '-' LOOP RETURN ''; END LOOP;
    RETURN CASE WHEN letter ~ '[0-9]' THEN letter ELSE (ascii(letter) - 55)::text END;
END $$;
INSERT INTO sellers (id, account) VALUES (9, 'GB82-WEST-12345698765432') RETURNING account;

-- Rows, enums, output parameters, element assignments and diagnostics.
CREATE TYPE grade AS ENUM ('low', 'high');
CREATE TYPE extent AS (width int, height int);
CREATE FUNCTION rank_grade(value grade) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    CASE value WHEN 'low' THEN RETURN 1; WHEN 'high' THEN RETURN 2; END CASE;
END $$;
CREATE FUNCTION split_area(size extent, OUT area int, OUT note text) LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    factors int[] := '{}';
BEGIN
    size.width := coalesce(size.width, 1);
    factors[1] := size.width;
    factors[3] := size.height;
    SELECT factors[1] * factors[3] INTO STRICT area;
    <<inner_block>> BEGIN
        PERFORM 1 / area;
        EXIT inner_block WHEN FOUND;
    EXCEPTION WHEN OTHERS THEN
        GET STACKED DIAGNOSTICS note = RETURNED_SQLSTATE;
    END;
END $$;
CREATE FUNCTION describe_parcel(value grade, size extent) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    parts record := split_area(size);
BEGIN
    RETURN concat_ws(' ', rank_grade(value), parts.area, parts.note);
END $$;
CREATE FUNCTION count_steps(start int) RETURNS bigint IMMUTABLE BEGIN ATOMIC
    WITH RECURSIVE steps (value) AS (
        SELECT start UNION ALL SELECT value / compute_divisor(value * 2, 2) FROM steps WHERE value > 1)
    SELECT count(*) FROM steps;
END;
CREATE TABLE parcels (id int PRIMARY KEY, quality grade, size extent,
    label text GENERATED ALWAYS AS (describe_parcel(quality, size)) STORED,
    step_count int GENERATED ALWAYS AS (count_steps(id)) STORED);
SELECT create_distributed_table('parcels', 'id') \g /dev/null
CREATE INDEX ON parcels (describe_parcel(quality, size));
INSERT INTO parcels VALUES (1, 'low', (2, 3)), (40, 'high', (NULL, 0));
ALTER TYPE grade ADD VALUE 'unknown';
INSERT INTO parcels VALUES (3, 'unknown', (1, 1));
UPDATE parcels SET size.height = 7 WHERE id = 1;
SELECT * FROM parcels ORDER BY id;

-- Partitions, GIN indexes, exclusion constraints and whole rows.
CREATE FUNCTION squeeze(value text) RETURNS text LANGUAGE plpgsql IMMUTABLE
SECURITY DEFINER SET search_path = '' AS $$
BEGIN
    WHILE value LIKE '%  %' LOOP value := replace(value, '  ', ' '); END LOOP;
    RETURN lower(value);
END $$;
CREATE TABLE notes (id int, body text, short text GENERATED ALWAYS AS (squeeze(body)) STORED)
    PARTITION BY RANGE (id);
CREATE TABLE old_notes PARTITION OF notes FOR VALUES FROM (0) TO (10);
CREATE TABLE new_notes PARTITION OF notes (CHECK (squeeze(body) <> 'x y')) FOR VALUES FROM (10) TO (20);
CREATE INDEX ON notes (squeeze(body));
INSERT INTO notes VALUES (1, 'X   Y'), (2, 'A  b'), (11, 'a B');
UPDATE notes SET id = 12 WHERE id = 1;
UPDATE notes SET id = 12 WHERE id = 2 RETURNING *;
SELECT squeeze(body), count(*) FROM notes GROUP BY ROLLUP (squeeze(body)) ORDER BY 1;
CREATE FUNCTION list_keys(document jsonb) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    name text;
    member jsonb;
    names text[];
BEGIN
    FOR name, member IN SELECT * FROM jsonb_each(document) LOOP
        names := names || name;
        IF jsonb_typeof(member) = 'object' THEN names := names || list_keys(member); END IF;
    END LOOP;
    RETURN names;
END $$;
CREATE TABLE events (id int PRIMARY KEY, name text COLLATE "C", document jsonb, sent_at timestamptz);
SELECT create_distributed_table('events', 'id') \g /dev/null
CREATE INDEX ON events USING gin (list_keys(document));
CREATE FUNCTION is_recent(event events) RETURNS boolean LANGUAGE plpgsql STABLE
    AS $$ BEGIN LOOP RETURN event.sent_at::date >= '2001-01-02'; END LOOP; END $$;
ALTER TABLE events ADD CHECK (is_recent(events)), ADD EXCLUDE (squeeze(name) WITH =);
ALTER TABLE events ADD short text GENERATED ALWAYS AS (squeeze(name)) STORED;
INSERT INTO events VALUES (1, 'É  A', '{"a": {"b": 1}}', '2001-01-02 01:00+00');
INSERT INTO events (id, name) VALUES (2, 'É a');
SET TimeZone = 'America/New_York';
INSERT INTO events (id, sent_at) VALUES (2, '2001-01-02 01:00+00');
RESET TimeZone;
SELECT id, short FROM events WHERE list_keys(document) @> '{b}';

-- Types that only a body names.
CREATE TYPE carrier AS ENUM ('post');
CREATE TYPE route AS (sender carrier, day date);
CREATE DOMAIN weight AS int CHECK (VALUE > 0);
CREATE FUNCTION parse_route(code text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    result route;
    grams weight := length(code) - 2;
BEGIN
    result.sender := code::carrier;
    RETURN result.sender || ' ' || grams;
EXCEPTION WHEN data_exception THEN
    RETURN NULL;
END $$;
CREATE FUNCTION parse_day(code text) RETURNS date LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RETURN to_date(code, 'YYYYMMDD'); EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
CREATE TABLE shipments (code text CHECK (coalesce(parse_route(code), parse_day(code)::text) IS NOT NULL));
CREATE INDEX ON shipments (parse_day(code), parse_route(code));
INSERT INTO shipments VALUES ('post'), ('20240229');
INSERT INTO shipments VALUES ('rail');
INSERT INTO shipments VALUES ('no');
ALTER TYPE carrier ADD VALUE 'rail';
ALTER TYPE carrier ADD VALUE 'courier';
ALTER DOMAIN weight ADD CHECK (VALUE <> 5);
INSERT INTO shipments VALUES ('rail');
INSERT INTO shipments VALUES ('courier');
SELECT parse_route(code), parse_day(code) FROM shipments ORDER BY 1;

-- The caller needs EXECUTE on the callees.
CREATE ROLE pure_clerk;
GRANT USAGE ON SCHEMA pure TO pure_clerk;
GRANT INSERT ON parcels, shipments TO pure_clerk;
REVOKE EXECUTE ON FUNCTION rank_grade FROM PUBLIC;
SET ROLE pure_clerk;
INSERT INTO parcels VALUES (4, 'low', (1, 1));
INSERT INTO shipments VALUES ('post');
RESET ROLE;

CREATE FUNCTION recurse(depth int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN RETURN recurse(depth + 1); END';
CREATE INDEX ON parcels (recurse(id));

-- An index on a polymorphic function does not affect its calls with other types.
CREATE FUNCTION print_value(value anyelement) RETURNS text LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN LOOP RETURN value::text; END LOOP; END';
CREATE TABLE visits (id int PRIMARY KEY, arrival timestamptz);
CREATE INDEX ON visits (print_value(id));
INSERT INTO visits VALUES (1, '2020-01-01 00:00+00');
SET timezone = 'Asia/Tokyo';
SELECT print_value(arrival) FROM visits WHERE print_value(id) = '1';
RESET timezone;

-- Values of regtype.
CREATE TYPE visit_kind AS ENUM ('guest');
CREATE FUNCTION describe_type(value anyelement) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    big_type regtype := 'int8';
BEGIN
    IF pg_typeof(value) = 'int4'::regtype THEN RETURN 'small ' || 'int4'::regtype; END IF;
    IF pg_typeof(value) = ANY ('{float8,numeric}'::regtype[]) THEN RETURN 'fraction'; END IF;
    RETURN pg_typeof(value) || ' ' || big_type;
END $$;
CREATE TABLE typed_values (id int PRIMARY KEY, kind visit_kind,
    id_type text GENERATED ALWAYS AS (describe_type(id)) STORED,
    half_type text GENERATED ALWAYS AS (describe_type(id / 2.0)) STORED,
    kind_type text GENERATED ALWAYS AS (describe_type(kind)) STORED,
    list_type text GENERATED ALWAYS AS (describe_type(ARRAY[kind])) STORED);
INSERT INTO typed_values VALUES (1, 'guest') RETURNING *;

DROP FUNCTION is_luhn;
DROP SCHEMA pure CASCADE;
DROP ROLE pure_clerk;
