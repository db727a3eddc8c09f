SET client_min_messages = warning;
DROP TABLE IF EXISTS invoice_lines, invoices CASCADE;
CREATE TABLE invoices (invoice_id int PRIMARY KEY, currency text);
CREATE TABLE invoice_lines (line_id int PRIMARY KEY, invoice_id int, total int, quantity int);
INSERT INTO invoices VALUES (1, 'EUR');
INSERT INTO invoice_lines VALUES (1, 1, 90, 3), (2, 1, 5, 0);
CREATE VIEW priced_lines AS SELECT invoice_id, quantity, total / quantity AS unit_price FROM invoice_lines;
-- Control: without the join, and without the view.
SELECT 'control', max(unit_price) FILTER (WHERE quantity > 0) FROM priced_lines;
SELECT 'control', max(total / quantity) FILTER (WHERE quantity > 0) FROM invoice_lines JOIN invoices USING (invoice_id);
SELECT max(unit_price) FILTER (WHERE quantity > 0) FROM priced_lines JOIN invoices USING (invoice_id);
SELECT currency, CASE WHEN quantity > 0 THEN unit_price END FROM priced_lines JOIN invoices USING (invoice_id) ORDER BY quantity;
