-- Each command that runs a query checks its column privileges, also with an earlier plan.
CREATE ROLE price_reader;
GRANT CREATE ON SCHEMA public TO price_reader;
CREATE TABLE offers (id int PRIMARY KEY, price int, cost int);
SELECT create_distributed_table('offers', 'id') \g /dev/null
INSERT INTO offers VALUES (1, 50, 42);
GRANT SELECT, INSERT (id, price), UPDATE (price) ON offers TO price_reader;
SET ROLE price_reader;
PREPARE get_cost (int) AS SELECT cost FROM offers WHERE id = $1;
CREATE MATERIALIZED VIEW stored_costs AS SELECT cost FROM offers;
CREATE FUNCTION get_first_cost() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT cost FROM offers); END';
CREATE FUNCTION list_costs() RETURNS SETOF int STABLE RETURN (SELECT cost FROM offers);
CREATE TABLE copies (id int PRIMARY KEY, cost int);
EXECUTE get_cost(1);
SELECT get_first_cost(), list_costs();
RESET ROLE;
REVOKE SELECT ON offers FROM price_reader;
GRANT SELECT (id, price) ON offers TO price_reader;
SET ROLE price_reader;
EXECUTE get_cost(1);
RESET ROLE;
ALTER TABLE offers ADD note text;
SET ROLE price_reader;
EXECUTE get_cost(1);
EXPLAIN EXECUTE get_cost(1);
EXPLAIN ANALYZE SELECT cost FROM offers;

CREATE TABLE created_costs AS SELECT cost FROM offers;
SELECT cost INTO selected_costs FROM offers;
CREATE MATERIALIZED VIEW filled_costs AS SELECT cost FROM offers;
CREATE MATERIALIZED VIEW empty_costs AS SELECT cost FROM offers WITH NO DATA;
REFRESH MATERIALIZED VIEW empty_costs;
REFRESH MATERIALIZED VIEW stored_costs;

SELECT get_first_cost();
SELECT * FROM list_costs();
DECLARE held_costs CURSOR WITH HOLD FOR SELECT cost FROM offers;
DO $$ DECLARE value int; BEGIN EXECUTE 'SELECT cost FROM offers' INTO value; END $$;
DO $$ DECLARE value int; BEGIN FOR value IN SELECT cost FROM offers LOOP END LOOP; END $$;
DO $$ DECLARE costs refcursor; BEGIN OPEN costs FOR SELECT cost FROM offers; END $$;

COPY offers (price) TO STDOUT;
COPY offers (cost) TO STDOUT;
COPY (SELECT cost FROM offers) TO STDOUT;
COPY (UPDATE offers SET price = 1 RETURNING cost) TO STDOUT;

MERGE INTO copies USING offers o ON copies.id = o.id WHEN NOT MATCHED THEN INSERT VALUES (o.id, o.cost);
MERGE INTO offers USING (SELECT 1 AS id) s ON s.id = offers.id WHEN MATCHED THEN UPDATE SET cost = 1;
MERGE INTO offers USING (SELECT 1 AS id) s ON s.id = offers.id WHEN MATCHED THEN UPDATE SET price = cost;
MERGE INTO offers USING (SELECT 1 AS id) s ON s.id = offers.id WHEN MATCHED AND cost = 42 THEN DO NOTHING;
MERGE INTO offers USING (SELECT 2 AS id) s ON s.id = offers.id WHEN NOT MATCHED THEN INSERT VALUES (2, 2, 2);
MERGE INTO offers USING (SELECT 1 AS id) s ON s.id = offers.id WHEN MATCHED THEN UPDATE SET price = 2;

-- A refresh has the privileges of the view's owner.
RESET ROLE;
REFRESH MATERIALIZED VIEW stored_costs;
SELECT * FROM offers;
DROP OWNED BY price_reader;
DROP ROLE price_reader;
DROP TABLE offers;
