-- Each customer has one payment and one order. The last 30% of the orders are undelivered.
INSERT INTO tpcc_warehouse
VALUES (:w_id, 'warehouse', md5('street'), 'city', '123411111', :w_id % 20 / 100.0, 100 * :customers);
INSERT INTO tpcc_district
SELECT :w_id, d, 'district', md5(d::text), 'city', '123411111', d / 100.0, 10 * :customers,
  :customers + 1
FROM generate_series(1, 10) AS d;
INSERT INTO tpcc_customer
SELECT :w_id, d, c, left(md5(c::text), 12), 'NAME' || c % :last_names, md5((d * c)::text), 'city',
  '123411111', '0123456789012345', now(), CASE WHEN c % 10 = 0 THEN 'BC' ELSE 'GC' END, 50000,
  c % 50 / 100.0, -10, 10, 1, 0, repeat(md5(random()::text), 12)
FROM generate_series(1, 10) AS d, generate_series(1, :customers) AS c;
INSERT INTO tpcc_history
SELECT :w_id, d, :w_id, d, c, now(), 10, left(md5(c::text), 18)
FROM generate_series(1, 10) AS d, generate_series(1, :customers) AS c;
INSERT INTO tpcc_order
SELECT :w_id, d, o, :customers + 1 - o, now(),
  CASE WHEN o <= :customers * 7 / 10 THEN 1 + o % 10 END, 5 + (o + d) % 11
FROM generate_series(1, 10) AS d, generate_series(1, :customers) AS o;
INSERT INTO tpcc_new_order
SELECT :w_id, d, o
FROM generate_series(1, 10) AS d, generate_series(:customers * 7 / 10 + 1, :customers) AS o;
INSERT INTO tpcc_order_line
SELECT :w_id, d, o, n, 1 + floor(random() * :items), :w_id,
  CASE WHEN o <= :customers * 7 / 10 THEN now() END, 5,
  CASE WHEN o <= :customers * 7 / 10 THEN 0 ELSE o * n % 9999 + 0.99 END, left(md5(o::text), 24)
FROM generate_series(1, 10) AS d, generate_series(1, :customers) AS o, generate_series(1, 15) AS n
WHERE n <= 5 + (o + d) % 11;
INSERT INTO tpcc_stock
SELECT :w_id, i, 10 + i * 31 % 91, left(repeat(md5(random()::text), 8), 240), 0, 0, 0, md5(i::text)
FROM generate_series(1, :items) AS i;
