-- Each function has another form of syntax. test_unquoted_bodies.py compares their results.
CREATE TYPE level AS ENUM ('low', 'high');
CREATE TYPE pair AS (first int, second int[]);
CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text, tags text[], pair pair,
                    level level, is_open bool DEFAULT true, due date);
CREATE UNIQUE INDEX ON items (lower(name)) WHERE level = 'low';
CREATE TABLE notes (id int, name text, note text);
CREATE VIEW open_items AS SELECT id, name FROM items WHERE is_open;
INSERT INTO items (name, level) VALUES ('a', 'low'), ('b', 'high');
INSERT INTO notes VALUES (1, 'a', 'x'), (2, 'c', 'y');
CREATE FUNCTION enlarge(value numeric, factor numeric DEFAULT 2) RETURNS numeric RETURN value * factor;
CREATE FUNCTION get_pair(first int) RETURNS pair RETURN ROW(first, ARRAY[first]);
CREATE FUNCTION describe_item(item items) RETURNS text RETURN item.name || (item).level || $1.id;
CREATE FUNCTION get_item(id int) RETURNS items BEGIN ATOMIC SELECT items FROM items WHERE items.id = get_item.id; END;
CREATE FUNCTION count_values(VARIADIC numbers numeric[]) RETURNS int RETURN cardinality(numbers);

CREATE FUNCTION form_outputs(OUT total int, extra int, INOUT begin text DEFAULT 'x') BEGIN ATOMIC SELECT $1 + 1, $2; END;
CREATE FUNCTION form_empty(extra int) RETURNS void BEGIN ATOMIC END;
CREATE FUNCTION form_returns(extra int) RETURNS int BEGIN ATOMIC SELECT 1 AS "end", 2 AS begin; RETURN CASE WHEN extra > 0 THEN extra END; END;
CREATE FUNCTION form_unicode(extra int) RETURNS text RETURN E'\\\'' || $x$;'$x$ || U&'\0041';
CREATE FUNCTION form_names(extra int) RETURNS SETOF text BEGIN ATOMIC
    SELECT to_jsonb(s)::text FROM (SELECT extra, 'low'::level, (SELECT extra + 1), name FROM items ORDER BY extra, name) s; END;
CREATE FUNCTION form_flag(extra int, begin bool DEFAULT true, flag bool DEFAULT true) RETURNS bigint RETURN (SELECT count(*) FROM items WHERE flag AND begin AND is_open);
CREATE FUNCTION form_calls(extra int) RETURNS text
    RETURN enlarge(extra) || ' ' || enlarge(factor => extra, value => 5) || count_values(1, 2) || count_values(VARIADIC ARRAY[1]);
CREATE FUNCTION form_rows(extra int) RETURNS SETOF text BEGIN ATOMIC
    SELECT describe_item(i) || describe_item(get_item(extra)) || ROW((get_pair(extra)).*) FROM items i ORDER BY id; END;
CREATE FUNCTION form_fields(extra int) RETURNS pair BEGIN ATOMIC SELECT (get_pair(extra)).*; END;
CREATE FUNCTION form_using(extra int) RETURNS SETOF text BEGIN ATOMIC
    SELECT ROW(j.*)::text FROM (SELECT * FROM open_items FULL JOIN notes USING (id) WHERE id >= extra) j ORDER BY 1; END;
CREATE FUNCTION form_natural(extra int) RETURNS TABLE (a int, b text, c text) BEGIN ATOMIC
    SELECT * FROM open_items NATURAL LEFT JOIN notes ORDER BY id; END;
CREATE FUNCTION form_groups(extra int) RETURNS TABLE (a int, b text, c bigint) BEGIN ATOMIC
    SELECT id + extra AS extra, name, rank() OVER w FROM items GROUP BY id WINDOW w AS (ORDER BY name DESC) ORDER BY extra LIMIT extra + 5; END;
CREATE FUNCTION form_recursion(extra int) RETURNS SETOF int BEGIN ATOMIC
    WITH RECURSIVE items (id) AS (VALUES (extra) UNION ALL SELECT id + 1 FROM items WHERE id < 3) SELECT id FROM items; END;
CREATE FUNCTION form_inserts(extra int) RETURNS SETOF text BEGIN ATOMIC
    INSERT INTO notes DEFAULT VALUES;
    INSERT INTO notes VALUES (extra, DEFAULT), (7, 'n');
    INSERT INTO notes (SELECT 8) UNION SELECT extra ORDER BY 1;
    INSERT INTO items AS i (id, name, level, tags[2], pair.first, pair.second[1:2], due) OVERRIDING SYSTEM VALUE
        VALUES (5, 'A', 'low', 't', extra, '{1,2}', '01/02/2026'), (6, 'z', 'low', 'u', 2, '{3,4}', '03/04/2026')
        ON CONFLICT (lower(name)) WHERE level = 'low' DO UPDATE SET (pair, due) = (excluded.pair, excluded.due) WHERE i.id = extra
        RETURNING ROW(id, name, tags, pair, due - '2026-01-01')::text; END;
CREATE FUNCTION form_updates(extra int) RETURNS SETOF text BEGIN ATOMIC
    UPDATE items SET tags[extra] = 'p', (name, pair.first) = (SELECT note, extra FROM notes WHERE notes.id = items.id), is_open = DEFAULT;
    UPDATE notes n SET (id, name) = ROW(o.*) FROM open_items o WHERE o.id = n.id AND note = 'y';
    WITH moved AS (DELETE FROM notes USING items WHERE note = items.name AND items.id > extra RETURNING notes.*)
    UPDATE open_items SET name = name || (SELECT string_agg(name || note, '') FROM moved) RETURNING ROW(open_items.*)::text; END;
CREATE FUNCTION form_returning(extra int) RETURNS TABLE (a int, b text, c text) BEGIN ATOMIC
    SELECT FROM notes WHERE id = extra FOR UPDATE OF notes;
    DELETE FROM notes WHERE id = extra RETURNING *; END;
