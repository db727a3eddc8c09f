CREATE TYPE status AS ENUM ('open', 'paid');
CREATE TABLE orders (id int, history _status DEFAULT '{open}'::_status CHECK (history::text::_status <> '{}'));
SELECT 'control', 'public.status[]'::regtype, 'pg_catalog._int4'::regtype;
SELECT ('"' || udt_schema || '"."' || udt_name || '"')::regtype
FROM information_schema.columns WHERE table_name = 'orders' AND column_name = 'history';
SELECT to_regtype('_status'), to_regtype('__status'), to_regtype('_'), to_regtype('_status[]');
SELECT '{paid}'::_status, ARRAY['open']::public._status;
PREPARE echo (_status) AS SELECT $1;
EXECUTE echo ('{paid}');
CREATE VIEW histories AS SELECT history::text::_status AS history FROM orders;
ALTER TYPE status RENAME TO state;
INSERT INTO orders VALUES (1);
INSERT INTO orders VALUES (2, '{}');
SELECT *, pg_typeof(history) FROM histories;
SELECT '{paid}'::_status;
DROP TYPE state;
