CREATE TABLE buyers (buyer_id int PRIMARY KEY, email text UNIQUE);
SELECT create_distributed_table('buyers', 'buyer_id') \gset
CREATE FUNCTION find_buyer(address text) RETURNS int LANGUAGE plpgsql
  AS 'BEGIN RETURN (SELECT buyer_id FROM buyers WHERE email = address); END';
CREATE FUNCTION get_buyer_id(address text) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN find_buyer(address); END';
INSERT INTO buyers VALUES (1, 'ann@example.com') RETURNING 'control', find_buyer(email);
INSERT INTO buyers VALUES (2, 'bob@example.com') RETURNING 'found', get_buyer_id(email);
-- A write leaves an entry without a row, so no row can have that email any more.
CREATE FUNCTION erase_email(id int) RETURNS int LANGUAGE plpgsql
  AS 'BEGIN UPDATE buyers SET email = NULL WHERE buyer_id = id; RETURN id; END';
CREATE FUNCTION anonymize_buyer(id int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN erase_email(id); END';
WITH guest AS (INSERT INTO buyers VALUES (3, 'cy@example.com') RETURNING buyer_id)
SELECT 'anonymized', anonymize_buyer(buyer_id) FROM guest;
INSERT INTO buyers VALUES (4, 'cy@example.com') RETURNING 'inserted', buyer_id;
