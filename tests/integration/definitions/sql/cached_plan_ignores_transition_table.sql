-- Two triggers share a function. For one of them, a name is that of a transition table.
CREATE TABLE changed_rows (amount int);
CREATE TABLE sales (amount int);
CREATE TABLE imports (import_id int);
CREATE TABLE totals (source text, total bigint);
INSERT INTO changed_rows VALUES (1000);
CREATE FUNCTION record_total() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO totals SELECT TG_TABLE_NAME, sum(amount) FROM changed_rows; RETURN NULL; END';
CREATE TRIGGER record_total AFTER INSERT ON sales REFERENCING NEW TABLE changed_rows EXECUTE FUNCTION record_total();
CREATE TRIGGER record_total AFTER INSERT ON imports EXECUTE FUNCTION record_total();
INSERT INTO sales VALUES (1), (2);
SELECT 'control', * FROM totals;
INSERT INTO imports VALUES (1);
INSERT INTO sales VALUES (10), (20);
SELECT 'totals', * FROM totals ORDER BY total;
