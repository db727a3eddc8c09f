CREATE TABLE listings (seller_id int, listing_id int, slot int, PRIMARY KEY (seller_id, listing_id));
CREATE TABLE local_listings (LIKE listings INCLUDING ALL);
SELECT create_distributed_table('listings', 'seller_id') \gset
INSERT INTO listings SELECT 1, n, n FROM generate_series(1, 4) n;
INSERT INTO local_listings SELECT * FROM listings;
CREATE FUNCTION find_free_slot(table_name text, id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE free_slot int;
BEGIN
  EXECUTE format('SELECT coalesce(max(slot), 0) + 1 FROM %I WHERE seller_id = $1', table_name) INTO free_slot USING id;
  RETURN free_slot;
END $$;
UPDATE local_listings SET seller_id = 3, slot = find_free_slot('local_listings', 3) WHERE seller_id = 1;
SELECT 'control', array_agg(slot ORDER BY slot) FROM local_listings;
UPDATE listings SET seller_id = 3, slot = find_free_slot('listings', 3) WHERE seller_id = 1;
SELECT 'slots', array_agg(slot ORDER BY slot) FROM listings;
