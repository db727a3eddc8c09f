-- Checks that a whole-row reference in a view follows dropped and retyped columns.
CREATE TABLE document_items (id int PRIMARY KEY, note text, price int, label text);
SELECT create_distributed_table('document_items', 'id') \g /dev/null
INSERT INTO document_items VALUES (1, 'a', 2, 'b');
CREATE VIEW item_documents AS SELECT to_jsonb(i) AS document FROM (VALUES (1), (2)) v (k) LEFT JOIN document_items i ON id = k;
CREATE VIEW item_notes AS SELECT (item).note FROM (SELECT i AS item FROM document_items i) s;
ALTER TABLE document_items DROP COLUMN note;
DROP VIEW item_notes;
ALTER TABLE document_items DROP COLUMN note;
SELECT * FROM item_documents ORDER BY 1;
ALTER TABLE document_items ALTER price TYPE text, DROP COLUMN label, ADD COLUMN note int DEFAULT 5;
SELECT * FROM item_documents ORDER BY 1;
SELECT pg_get_viewdef('item_documents') IS NOT NULL;
DROP VIEW item_documents;
DROP TABLE document_items;
