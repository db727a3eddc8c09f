-- The rows of one transaction have equal keys on different shards.
CREATE TABLE visits (user_id int);
SELECT create_distributed_table('visits', 'user_id') \g /dev/null
INSERT INTO visits SELECT generate_series(1, 200);
