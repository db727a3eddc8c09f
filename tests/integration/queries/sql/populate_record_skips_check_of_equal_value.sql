CREATE DOMAIN amount AS int;
CREATE TABLE payments (id int PRIMARY KEY, cents amount);
INSERT INTO payments VALUES (1, -5);
ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID;
-- The document has the field, so its value must be checked.
INSERT INTO payments SELECT r.* FROM payments p, jsonb_populate_record(p, '{"id": 2, "cents": -5}') r;
SELECT * FROM payments ORDER BY id;
-- Control: another value.
INSERT INTO payments SELECT r.* FROM payments p, jsonb_populate_record(p, '{"id": 3, "cents": -6}') r WHERE p.id = 1;
SELECT json_populate_record(p, json_build_object('cents', cents)) FROM payments p;
SELECT json_populate_record(p, json_build_object('id', id + 1)) FROM payments p;
SELECT jsonb_populate_record(p, NULL) FROM payments p;
SELECT jsonb_populate_record(p, jsonb_array_elements('[{"id": 8}, {"cents": 9}]')) FROM payments p;
SELECT jsonb_populate_record(p, jsonb_build_object('cents', NULL)) FROM payments p;
SELECT jsonb_populate_recordset(p, jsonb_build_array(jsonb_build_object('id', id + 1))) FROM payments p;
