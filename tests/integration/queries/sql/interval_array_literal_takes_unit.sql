SELECT 'control', '90'::interval minute, ARRAY['90']::interval minute[], '{90}'::text::interval minute[];
SELECT '{90}'::interval minute[], '{1:30}'::interval minute to second[];
CREATE TABLE delays (id int, plain interval minute[] DEFAULT '{150}', typed interval[] DEFAULT '{150}'::interval minute[]);
CREATE VIEW constants AS SELECT '{90,NULL,"1 year -2 days 3"}'::interval minute[] AS delays;
INSERT INTO delays VALUES (1, '{90}'), (2, DEFAULT);
COPY delays (id, plain) FROM STDIN;
3	{90}
\.
ALTER TABLE delays ADD added interval minute[] DEFAULT '{200}', ALTER plain TYPE interval[];
INSERT INTO delays VALUES (4);
TABLE delays ORDER BY id;
TABLE constants;
