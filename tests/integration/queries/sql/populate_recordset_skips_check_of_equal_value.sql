CREATE DOMAIN amount AS int;
CREATE TABLE payments (id int PRIMARY KEY, cents amount);
INSERT INTO payments VALUES (1, -5);
ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID;
SELECT jsonb_populate_recordset(p, '[{"cents": -5}]') FROM payments p;
