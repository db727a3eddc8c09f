-- The overloads of a renamed schema move together, so each call keeps its function.
CREATE SCHEMA labeling;
CREATE FUNCTION labeling.get_label(int) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'int'$$;
CREATE FUNCTION labeling.get_label(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'text'$$;
CREATE VIEW labels AS SELECT labeling.get_label(1) AS a, labeling.get_label('x') AS b;
CREATE FUNCTION join_labels() RETURNS text RETURN labeling.get_label(1) || labeling.get_label('x');
CREATE DOMAIN labeled AS int CHECK (labeling.get_label(VALUE) <> labeling.get_label('x'));
CREATE TABLE items (id labeled, label text GENERATED ALWAYS AS (labeling.get_label(id) || labeling.get_label('x')) STORED);
CREATE INDEX ON items ((labeling.get_label(id) || labeling.get_label(label)));
INSERT INTO items VALUES (1);
ALTER SCHEMA labeling RENAME TO naming;
TABLE labels;
SELECT join_labels();
INSERT INTO items VALUES (2);
SELECT * FROM items WHERE naming.get_label(id) || naming.get_label(label) = 'inttext' ORDER BY id;
