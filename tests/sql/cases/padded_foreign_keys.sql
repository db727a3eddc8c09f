-- A text value is compared with a char(n) key without its trailing spaces.
CREATE TABLE currencies (code char(4) PRIMARY KEY);
CREATE TABLE quotes (id int, code text REFERENCES currencies ON UPDATE CASCADE, other varchar REFERENCES currencies);
SELECT create_distributed_table('currencies', 'code') \g /dev/null
SELECT create_distributed_table('quotes', 'code') \g /dev/null
INSERT INTO currencies VALUES ('a'), ('b'), ('c');
INSERT INTO quotes VALUES (1, 'a ', 'c     ');
INSERT INTO quotes VALUES (2, 'a', 'c'), (3, 'a  ', 'c '), (4, 'b ', NULL);
INSERT INTO quotes VALUES (5, 'a', NULL), (6, 'a ', NULL), (7, 'd ', NULL);
DELETE FROM currencies WHERE code = 'b';
DELETE FROM currencies WHERE code = 'c';
UPDATE currencies SET code = 'e' WHERE code = 'a';
SELECT id, code || '|' FROM quotes ORDER BY id;
ALTER TABLE quotes ADD FOREIGN KEY (other) REFERENCES currencies;
DROP TABLE quotes, currencies;
