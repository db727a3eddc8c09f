CREATE DOMAIN required AS int NOT NULL;
CREATE DOMAIN positive AS int;
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int PRIMARY KEY, code required, amount positive);
INSERT INTO parents VALUES (1), (2);
INSERT INTO children VALUES (1, 1, -1);
SELECT jsonb_populate_record(joined, '{"id": 7}')
FROM (SELECT id, code FROM parents LEFT JOIN children USING (id) WHERE id = 2) joined;
ALTER DOMAIN positive ADD CHECK (VALUE > 0) NOT VALID;
SELECT jsonb_populate_record(child, '{"id": 7}') FROM (SELECT id, amount FROM children) child;
-- 0.5 fails only this one.
SELECT jsonb_populate_record(children, '{"id": 7}') FROM children;
SELECT jsonb_populate_record(children, '{"amount": -2}') FROM children;
SELECT json_populate_record(child, '{"amount": -2}') FROM (SELECT id, amount FROM children) child;
SELECT jsonb_populate_record(children, '{"code": null}') FROM children;
SELECT jsonb_populate_record(NULL::children, '{"id": 7}');
SELECT jsonb_populate_record(NULL::children, '{"code": 7}');
SELECT jsonb_populate_recordset(children, '[{"id": 7}, {"amount": 2}]') FROM children;
SELECT jsonb_populate_recordset(children, '[{"id": 7}, {"amount": -2}]') FROM children;
SELECT filled.* FROM children, json_populate_recordset(children, '[{"code": 3}]') filled;
