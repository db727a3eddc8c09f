CREATE ROLE archivist;
CREATE SCHEMA archive;
CREATE TABLE invoices (id int PRIMARY KEY);
CREATE TABLE archive.lines (
    id int PRIMARY KEY, invoice_id int REFERENCES invoices ON DELETE CASCADE ON UPDATE SET NULL);
INSERT INTO invoices VALUES (1);
INSERT INTO archive.lines VALUES (1, 1);
ALTER TABLE archive.lines OWNER TO archivist;
DELETE FROM invoices;
UPDATE invoices SET id = 2;
SELECT * FROM archive.lines;
GRANT USAGE ON SCHEMA archive TO archivist;
DELETE FROM invoices;
SELECT count(*) FROM archive.lines;
DROP TABLE archive.lines, invoices;
DROP SCHEMA archive;
DROP ROLE archivist;
