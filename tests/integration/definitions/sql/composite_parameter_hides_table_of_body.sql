-- A composite parameter has the name of a table or an alias, which qualifies a stored column.
CREATE TYPE address_input AS (city text, zip text);
CREATE TABLE address (id int PRIMARY KEY, city text, zip text);
CREATE FUNCTION add_address(address address_input) RETURNS int
    BEGIN ATOMIC INSERT INTO address VALUES (3, address.city, address.zip) RETURNING id; END;
CREATE FUNCTION find_address(a address_input) RETURNS int
    RETURN (SELECT id FROM address a WHERE city = ($1).city);
CREATE FUNCTION find_quoted(a address_input) RETURNS int LANGUAGE sql
    AS 'SELECT a.id FROM address a WHERE a.city = ($1).city';
CREATE FUNCTION list_addresses(address address_input) RETURNS SETOF address
    BEGIN ATOMIC SELECT * FROM address WHERE zip = ($1).zip; END;
CREATE FUNCTION format_address(a address_input) RETURNS text
    RETURN (SELECT a::text FROM address a);
SELECT add_address(('b', '2'));
SELECT find_address(('b', '2')), find_address(('c', '2')), find_quoted(('b', '2'));
SELECT * FROM list_addresses(('c', '2'));
SELECT format_address(('c', '2'));
