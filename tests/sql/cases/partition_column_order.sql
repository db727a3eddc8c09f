-- An attached table keeps the order of its columns, and what uses it follows the root's columns.
SET client_min_messages = warning;
CREATE TABLE shops (id int PRIMARY KEY);
INSERT INTO shops VALUES (1), (2), (3);
CREATE TABLE sales (id int NOT NULL, unused int, year int NOT NULL, shop_id int, note text, PRIMARY KEY (id, year))
    PARTITION BY LIST (year);
SELECT create_distributed_table('sales', 'id') \g /dev/null
ALTER TABLE sales DROP unused;
CREATE TABLE old_sales (note text DEFAULT 'old' CHECK (note <> ''), shop_id int REFERENCES shops ON DELETE SET NULL,
    year int NOT NULL, id serial, UNIQUE (note));
COMMENT ON COLUMN old_sales.note IS 'free text';
INSERT INTO old_sales VALUES ('a', 1, 2020), ('b', 2, 2020);
CREATE VIEW old_notes AS SELECT * FROM old_sales s (first_column);
CREATE FUNCTION add_sale(text) RETURNS text BEGIN ATOMIC
    INSERT INTO old_sales VALUES ($1, 3, 2020) RETURNING old_sales::text; END;
CREATE FUNCTION mark_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := NEW.note || NEW.shop_id; RETURN NEW; END $$;
CREATE TRIGGER mark_sale BEFORE UPDATE OF shop_id ON old_sales FOR EACH ROW WHEN (NEW.shop_id > 1) EXECUTE FUNCTION mark_sale();
ALTER TABLE sales ATTACH PARTITION old_sales FOR VALUES IN (2020);
SELECT * FROM sales ORDER BY id;
SELECT *, s, to_json(s), (s).note FROM old_sales s ORDER BY id;
SELECT * FROM old_notes ORDER BY id;
SELECT add_sale('c');
INSERT INTO old_sales VALUES ('d', 1, 2020, 10) RETURNING *;
INSERT INTO old_sales VALUES ('d', 2, 2020, 11);
INSERT INTO old_sales VALUES ('d', 2, 2020, 11) ON CONFLICT (note) DO UPDATE SET shop_id = excluded.shop_id RETURNING *;
INSERT INTO sales VALUES (12, 2020, 1, 'e') RETURNING *;
UPDATE sales SET shop_id = 3 WHERE id = 12 RETURNING *;
MERGE INTO old_sales s USING (VALUES (13)) v (id) ON s.id = v.id WHEN NOT MATCHED THEN INSERT VALUES ('f', 1, 2020, v.id);
COPY old_sales FROM STDIN;
g	2	2020	14
\.
COPY (TABLE old_sales ORDER BY id) TO STDOUT;
SELECT (json_populate_record(NULL::old_sales, '{"id": 5, "note": "x"}')).*;
DELETE FROM shops WHERE id = 1;
SELECT attname, attnum, col_description(attrelid, attnum) FROM pg_attribute
    WHERE attrelid = 'old_sales'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum;
SELECT conname, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'old_sales'::regclass ORDER BY 1;
SELECT pg_get_serial_sequence('old_sales', 'id');
CREATE TABLE copied_sales (LIKE old_sales);
SELECT * FROM copied_sales;

-- DDL on the root reaches the views of its partitions.
ALTER TABLE sales ADD total int DEFAULT 7;
CREATE VIEW old_totals AS SELECT id, total FROM old_sales;
ALTER TABLE sales ALTER total TYPE bigint;
ALTER TABLE sales DROP total;
SELECT * FROM old_sales ORDER BY id;
ALTER TABLE sales DROP total CASCADE;
SELECT * FROM old_totals;

ALTER TABLE sales DETACH PARTITION old_sales;
INSERT INTO old_sales VALUES ('h', 2, 2020) RETURNING *;
SELECT add_sale('i');
DELETE FROM shops WHERE id = 2;
SELECT * FROM old_notes ORDER BY id;
SELECT pg_get_serial_sequence('old_sales', 'id');

-- The partitions of an attached table have its order.
CREATE TABLE new_sales (shop_id int, note text, id int NOT NULL, year int NOT NULL) PARTITION BY HASH (id);
CREATE TABLE even_sales PARTITION OF new_sales FOR VALUES WITH (MODULUS 2, REMAINDER 0);
ALTER TABLE sales ATTACH PARTITION new_sales DEFAULT;
CREATE TABLE uneven_sales PARTITION OF new_sales FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO sales SELECT id, 2030, 3, 'n' FROM generate_series(1, 4) id;
SELECT * FROM even_sales UNION ALL SELECT * FROM uneven_sales ORDER BY id;
SELECT pg_get_partkeydef('new_sales'::regclass);
ALTER TABLE sales DETACH PARTITION new_sales;
SELECT * FROM even_sales UNION ALL SELECT * FROM uneven_sales ORDER BY id;
DROP TABLE sales, old_sales, new_sales, copied_sales, shops CASCADE;
DROP FUNCTION mark_sale;

-- An index that is newer than the removal of a partition ignores its rows.
CREATE FUNCTION parse_code(code text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT code::int';
CREATE TABLE receipts (shop_id int, month int, code text, UNIQUE (code, month)) PARTITION BY LIST (month);
SELECT create_distributed_table('receipts', 'shop_id') \g /dev/null
CREATE TABLE january PARTITION OF receipts FOR VALUES IN (1);
CREATE TABLE february PARTITION OF receipts FOR VALUES IN (2);
INSERT INTO receipts VALUES (1, 1, 'none'), (2, 2, '17');
BEGIN;
DROP TABLE january;
CREATE UNIQUE INDEX ON receipts (parse_code(code), month);
CREATE INDEX ON receipts USING gin ((ARRAY[code::int]));
TRUNCATE february;
CREATE TABLE other_months PARTITION OF receipts DEFAULT;
COMMIT;
INSERT INTO receipts VALUES (3, 1, '18') RETURNING *;

-- A change of a type keeps the operator classes of inverted indexes, and the defaults of partitions.
CREATE EXTENSION pg_trgm;
ALTER TABLE receipts ADD label varchar(5), ADD details jsonb, ADD span interval hour;
CREATE INDEX label_index ON february USING gin (label gin_trgm_ops);
CREATE INDEX details_index ON february USING gin (jsonb_set(details, '{a}', '1') jsonb_path_ops) WHERE label <> '';
ALTER TABLE february ALTER span SET DEFAULT '2';
ALTER TABLE receipts ALTER label TYPE text, ALTER span TYPE interval;
INSERT INTO february VALUES (1, 2, '5') RETURNING span;
SELECT relname, opcname FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_opclass o ON o.oid = indclass[0]
    WHERE relname IN ('label_index', 'details_index') ORDER BY 1;
DROP TABLE receipts;
DROP FUNCTION parse_code;
DROP EXTENSION pg_trgm;

-- NEW and OLD have the type of the row's partition, whichever table the statement names.
CREATE TABLE payments (id int, year int, payer int, payee int) PARTITION BY LIST (year);
SELECT create_distributed_table('payments', 'id') \g /dev/null
CREATE TABLE new_payments PARTITION OF payments FOR VALUES IN (2021);
CREATE TABLE old_payments (payee int, payer int, year int, id int);
CREATE TABLE audited_payments (LIKE old_payments);
CREATE FUNCTION audit_payment() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.payer := NEW.payer + 1;
    INSERT INTO audited_payments SELECT NEW.*;
    RETURN NEW;
END $$;
CREATE TRIGGER audit_payment BEFORE INSERT OR UPDATE ON old_payments FOR EACH ROW EXECUTE FUNCTION audit_payment();
ALTER TABLE payments ATTACH PARTITION old_payments FOR VALUES IN (2020);
INSERT INTO payments VALUES (1, 2020, 10, 20), (2, 2021, 30, 40);
INSERT INTO old_payments VALUES (60, 50, 2020, 3);
UPDATE payments SET year = 2020 WHERE id = 2 RETURNING *;
UPDATE payments SET payee = 70 WHERE id = 1 RETURNING *;
SELECT * FROM audited_payments ORDER BY id, payer;
SELECT * FROM payments ORDER BY id;
DROP TABLE payments, audited_payments;
DROP FUNCTION audit_payment;

-- A copy of an index is named after the functions of its keys.
CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN LOOP RETURN lower($1); END LOOP; END';
CREATE TABLE labels (id int, label varchar) PARTITION BY LIST (id);
CREATE TABLE labels_1 PARTITION OF labels FOR VALUES IN (1);
CREATE INDEX ON labels (fold_case(label));
CREATE INDEX ON labels (upper(label), (id + 1), (id * 2.5), (id::text), coalesce(label, ''));
CREATE TABLE labels_2 (LIKE labels INCLUDING INDEXES);
SELECT indexname FROM pg_indexes WHERE tablename LIKE 'labels__' ORDER BY 1;
ALTER TABLE labels DETACH PARTITION labels_1;
SELECT indexname FROM pg_indexes WHERE tablename = 'labels_1' ORDER BY 1;
DROP TABLE labels, labels_1, labels_2;
DROP FUNCTION fold_case;
