CREATE FUNCTION parse_count(input text) RETURNS int LANGUAGE plpgsql
  AS 'BEGIN RETURN input; EXCEPTION WHEN OTHERS THEN RETURN -1; END';
SELECT 'control', parse_count('7');
SELECT parse_count('x');
