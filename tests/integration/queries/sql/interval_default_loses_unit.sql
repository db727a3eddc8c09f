CREATE TABLE holds (duration interval minute DEFAULT '15', grace interval day DEFAULT '2', plain interval DEFAULT '15');
INSERT INTO holds DEFAULT VALUES RETURNING 'control', *;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum;
