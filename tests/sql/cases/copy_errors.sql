-- Checks the SQLSTATE and the line that COPY reports, and that a failed COPY loads nothing.
CREATE TABLE loads (id int PRIMARY KEY, note text NOT NULL, quantity int DEFAULT 1 CHECK (quantity > 0));
SELECT create_distributed_table('loads', 'id') \g /dev/null
\set VERBOSITY default
COPY loads FROM STDIN;
1	a\tb\\	1
2	\x41\101	\N
\.
COPY loads FROM STDIN (FORMAT csv, HEADER);
id,note,quantity
3,"two
lines",1
4,b,1
2,duplicate,1
5,c,1
\.
COPY loads FROM STDIN;
3	a	1
4	b	many
\.
COPY loads FROM STDIN;
3	a	1	extra
\.
COPY loads FROM STDIN;
3	a
\.
INSERT INTO loads VALUES (3, 'a', 1), (4, 'b', 0);
\set VERBOSITY sqlstate
COPY loads FROM STDIN;
3	a	1
4	b	0
\.
COPY loads (id, note) FROM STDIN;
3	\N
\.
COPY loads (id, note) FROM STDIN;
3	\xff
\.
COPY (SELECT * FROM loads ORDER BY id) TO STDOUT;
DROP TABLE loads;
