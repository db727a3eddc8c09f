-- Release 0.1 evaluates the expression to NULL for row 1. The correct value is true.
CREATE TABLE events (id int PRIMARY KEY, document jsonb);
CREATE INDEX ON events ((document @? '-$[*]'));
INSERT INTO events SELECT id, '[]' FROM generate_series(2, 5000) id;
INSERT INTO events VALUES (1, '["text", 9]');
