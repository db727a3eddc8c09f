CREATE TABLE stacks (stack text);
CREATE FUNCTION get_stack() RETURNS text LANGUAGE plpgsql AS $$
DECLARE stack text;
BEGIN
  GET DIAGNOSTICS stack = PG_CONTEXT;
  RETURN stack;
END $$;
CREATE FUNCTION store_stack() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.stack := get_stack();
  RETURN NEW;
END $$;
CREATE TRIGGER store_stack BEFORE INSERT ON stacks FOR EACH ROW EXECUTE FUNCTION store_stack();
CREATE FUNCTION add_stack() RETURNS void LANGUAGE sql AS 'INSERT INTO stacks VALUES (NULL)';
DO $$ BEGIN PERFORM add_stack(); END $$;
SELECT stack FROM stacks;
SELECT get_stack();
