CREATE TEMPORARY TABLE staging AS SELECT 1 AS id;
CREATE FUNCTION discard_tables() RETURNS int LANGUAGE plpgsql AS 'BEGIN DISCARD TEMP; RETURN 1; END';
SELECT discard_tables() FROM staging;
INSERT INTO staging VALUES (discard_tables());
TABLE staging;
SELECT discard_tables();
TABLE staging;
