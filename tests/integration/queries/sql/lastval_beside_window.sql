CREATE SEQUENCE numbers;
SELECT n, lastval(), row_number() OVER () FROM (SELECT nextval('numbers') n FROM generate_series(1, 2)) s;
