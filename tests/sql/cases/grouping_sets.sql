CREATE TABLE sales (id int PRIMARY KEY, region text, product text, amount int);
SELECT create_distributed_table('sales', 'id') \g /dev/null
SELECT region, count(*) FROM sales GROUP BY ROLLUP (region);
SELECT 1 FROM sales GROUP BY ();
SELECT 1 FROM sales GROUP BY GROUPING SETS ((), ());
INSERT INTO sales SELECT i, nullif('r' || i % 3, 'r0'), 'p' || i % 2, i % 5 FROM generate_series(1, 20) i;
SELECT region, product, GROUPING(region, product) AS mask, sum(amount), count(DISTINCT amount)
FROM sales GROUP BY CUBE (region, product) ORDER BY mask, 1, 2;
SELECT region, product, sum(amount) FROM sales GROUP BY ROLLUP ((region, product)) ORDER BY 1, 2, 3;
SELECT id, amount, product, count(*) FROM sales WHERE id < 3 GROUP BY id, ROLLUP (product) ORDER BY 1, 3;
SELECT id, amount FROM sales GROUP BY ROLLUP (id);
SELECT id, sum(amount) FROM sales WHERE id < 4 GROUP BY ROLLUP (1) ORDER BY 1;
SELECT * FROM (SELECT region, count(*) FROM sales GROUP BY ROLLUP (region)) s WHERE region IS NULL ORDER BY 2;
SELECT region, count(*) FROM sales GROUP BY DISTINCT ROLLUP (region), ROLLUP (region) ORDER BY 1, 2;
SELECT upper(region), GROUPING(upper(region)) FROM sales GROUP BY ROLLUP (upper(region))
HAVING GROUPING(upper(region)) = 1 OR count(*) > 6 ORDER BY 1, 2;
SELECT GROUPING(region) FROM sales GROUP BY region;
SELECT GROUPING(amount) FROM sales GROUP BY ROLLUP (region);
SELECT sum(GROUPING(region)) FROM sales GROUP BY ROLLUP (region);
SELECT 1 FROM sales WHERE GROUPING(region) = 0 GROUP BY region;
SELECT 1 FROM sales GROUP BY CUBE (id, id, id, id, id, id, id, id, id, id, id, id, id);
SELECT 1 FROM sales GROUP BY CUBE (id, id, id, id, id, id, id), CUBE (id, id, id, id, id, id);

SELECT amount FROM sales ORDER BY amount DESC FETCH FIRST 5 ROWS WITH TIES;
SELECT amount FROM sales ORDER BY amount OFFSET 3 FETCH FIRST ROW WITH TIES;
SELECT amount FROM sales ORDER BY amount FETCH FIRST 0 ROWS WITH TIES;
SELECT count(*) FROM (SELECT id FROM sales ORDER BY region DESC FETCH FIRST 2 ROWS WITH TIES) s;
SELECT amount FROM sales ORDER BY amount FETCH FIRST NULL ROWS WITH TIES;
SELECT amount FROM sales FETCH FIRST 1 ROW WITH TIES;
DROP TABLE sales;
