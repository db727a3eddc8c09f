INSERT INTO tpcc_item
SELECT i, left(md5(i::text), 20), (100 + i * 7919 % 9901) / 100.0, md5((-i)::text)
FROM generate_series(1, :items) AS i;
