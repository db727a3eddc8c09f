-- The order is the container, all upper bounds, all lower bounds, and the assigned value.
CREATE SEQUENCE counter;
CREATE TABLE grids (id int PRIMARY KEY, cells int[], document jsonb);
SELECT create_distributed_table('grids', 'id') \g /dev/null
INSERT INTO grids VALUES (1, '{{1,2,3},{4,5,6},{7,8,9}}', '{}'), (2, NULL, '{}');
SELECT cells[nextval('counter') - 2:nextval('counter'), nextval('counter') - 3:nextval('counter')]
  FROM grids WHERE id = 1;
SELECT cells[nextval('counter'):nextval('counter')], currval('counter') FROM grids WHERE id = 2;
SELECT id, cells[floor(random()) + 2:floor(random()) + 3, :2] FROM grids ORDER BY id;
ALTER SEQUENCE counter RESTART;
UPDATE grids SET cells[nextval('counter')] = nextval('counter') WHERE id = 2 RETURNING cells;
UPDATE grids SET cells[nextval('counter') - 2:nextval('counter')] = ARRAY[nextval('counter'), 0]
  WHERE id = 2 RETURNING cells;
UPDATE grids SET document[nextval('counter')::text] = to_jsonb(nextval('counter'))
  WHERE id = 2 RETURNING document;
UPDATE grids SET cells[floor(random()) + 1] = floor(random()) WHERE id = 2 RETURNING cells;
DROP TABLE grids;
DROP SEQUENCE counter;
