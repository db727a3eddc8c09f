-- Release 0.4 evaluates the function without the column's collation.
CREATE FUNCTION fold_case(value text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(value)';
CREATE DOMAIN address AS text COLLATE "C";
CREATE TABLE users (id int PRIMARY KEY, email address);
CREATE UNIQUE INDEX folded_emails ON users (fold_case(email));
INSERT INTO users VALUES (1, 'É'), (2, 'B');
