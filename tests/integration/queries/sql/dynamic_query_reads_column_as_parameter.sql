CREATE FUNCTION run_query(query text) RETURNS text LANGUAGE plpgsql
  AS 'DECLARE result text; BEGIN EXECUTE query INTO result USING 5; RETURN result; END';
SELECT run_query('SELECT "$100" + $1 FROM (SELECT 9 AS "$100") prices');
SELECT run_query('SELECT "$1"');
SELECT run_query('SELECT control + $1 FROM (SELECT 9 AS control) prices');
