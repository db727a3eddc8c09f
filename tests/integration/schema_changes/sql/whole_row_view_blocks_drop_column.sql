SET client_min_messages = warning;
DROP TABLE IF EXISTS items CASCADE;
CREATE TABLE items (id int PRIMARY KEY, note text);
INSERT INTO items VALUES (1, 'a');
CREATE VIEW item_documents AS SELECT to_jsonb(items) AS document FROM items;
ALTER TABLE items DROP COLUMN note;
SELECT * FROM item_documents;
