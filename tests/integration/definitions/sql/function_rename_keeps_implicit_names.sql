-- An output or a FROM item that a call names keeps that name when the function is renamed.
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE SEQUENCE counter;
CREATE TABLE orders (amount int, total int);
INSERT INTO orders VALUES (5, 100), (3, 200);
CREATE FUNCTION list_prices() RETURNS TABLE (id int, price int) LANGUAGE sql AS 'SELECT 1, 5';
CREATE FUNCTION total(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
CREATE FUNCTION make_pair() RETURNS record LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION count_moods(VARIADIC mood[]) RETURNS int LANGUAGE sql AS 'SELECT cardinality($1)';
CREATE FUNCTION add_values(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';
CREATE AGGREGATE add_up(int) (sfunc = add_values, stype = int, initcond = 0);
CREATE VIEW prices AS SELECT * FROM list_prices();
CREATE VIEW numbered_prices AS SELECT *, to_json(list_prices)::text FROM list_prices() WITH ORDINALITY;
CREATE VIEW pairs AS SELECT * FROM make_pair() AS (a int, b int);
CREATE VIEW totals AS WITH computed AS (SELECT total(amount) FROM orders) SELECT * FROM computed ORDER BY 1;
CREATE VIEW inner_totals AS SELECT (SELECT total FROM (SELECT total(amount)) AS computed) FROM orders ORDER BY 1;
CREATE VIEW sorted_totals AS SELECT total(amount) FROM orders ORDER BY total;
CREATE VIEW scalar_totals AS SELECT * FROM total(1) JOIN (SELECT (SELECT total(1))) AS nested USING (total);
CREATE VIEW case_totals AS SELECT * FROM (SELECT CASE WHEN false THEN 0 ELSE total(1) END) AS computed;
CREATE VIEW sums AS SELECT * FROM (SELECT add_up(amount) FROM orders) AS computed;
CREATE VIEW constants AS SELECT * FROM (
    SELECT count_moods('sad', 'glad'), 'glad'::mood, '{sad}'::mood[] AS moods, 'orders'::regclass, 'mood'::regtype,
           nextval('counter'), '"placeholder_0" {function 1}' AS placeholder_1) AS computed;
CREATE FUNCTION get_price() RETURNS int RETURN (SELECT price FROM list_prices());
CREATE VIEW indirect_prices AS SELECT get_price();
CREATE FUNCTION add_order(new_amount int) RETURNS int BEGIN ATOMIC
    INSERT INTO orders SELECT new_amount, total FROM total(new_amount);
    WITH updated AS (UPDATE orders SET amount = amount WHERE amount = new_amount RETURNING total(total)) SELECT total FROM updated;
END;
CREATE FUNCTION count_down(n int) RETURNS int RETURN 0;
CREATE OR REPLACE FUNCTION count_down(n int) RETURNS int
    RETURN CASE WHEN n = 0 THEN 0 ELSE (SELECT count_down + 1 FROM count_down(n - 1)) END;
ALTER FUNCTION list_prices RENAME TO list_old_prices;
ALTER FUNCTION total RENAME TO compute_total;
ALTER FUNCTION compute_total RENAME TO increment;
ALTER FUNCTION make_pair RENAME TO build_pair;
ALTER FUNCTION count_moods RENAME TO count_labels;
ALTER FUNCTION count_down RENAME TO count_steps;
ALTER AGGREGATE add_up(int) RENAME TO compute_sum;
ALTER TYPE mood RENAME VALUE 'glad' TO 'happy';
ALTER SEQUENCE counter RENAME TO renamed_counter;
TABLE prices;
TABLE numbered_prices;
TABLE pairs;
TABLE totals;
TABLE inner_totals;
TABLE sorted_totals;
TABLE scalar_totals;
TABLE case_totals;
TABLE sums;
TABLE constants;
TABLE indirect_prices;
SELECT get_price(), add_order(7), count_steps(3);
-- A backup has the printed definitions.
DO $$
DECLARE
    view_name text;
BEGIN
    FOREACH view_name IN ARRAY ARRAY['prices', 'numbered_prices', 'pairs', 'inner_totals', 'scalar_totals'] LOOP
        EXECUTE format('CREATE VIEW copied_%s AS %s', view_name, pg_get_viewdef(view_name::regclass));
    END LOOP;
    EXECUTE pg_get_functiondef('get_price'::regproc);
    EXECUTE pg_get_functiondef('count_steps'::regproc);
END $$;
TABLE copied_prices;
TABLE copied_numbered_prices;
TABLE copied_pairs;
TABLE copied_inner_totals;
TABLE copied_scalar_totals;
SELECT get_price(), count_steps(3);
