CREATE TABLE payments (id int PRIMARY KEY, amount int CHECK ((payments).amount > 0));
INSERT INTO payments VALUES (1, 100);
CREATE VIEW plain_amount AS SELECT (array_agg(amount ORDER BY id DESC))[1] FROM payments;
CREATE VIEW last_amount AS SELECT ((array_agg(p ORDER BY id DESC))[1]).amount FROM payments p;
ALTER TABLE payments RENAME amount TO gross_amount;
TABLE last_amount;
ALTER TABLE payments ADD COLUMN amount int DEFAULT 7;
SELECT 'control', * FROM plain_amount;
TABLE last_amount;
INSERT INTO payments VALUES (2, -1, 1) RETURNING id;

CREATE TABLE seat (id int, label text, CHECK (seat IS NOT NULL));
ALTER TABLE seat RENAME label TO seat;
INSERT INTO seat VALUES (NULL, 'A1') RETURNING seat;

CREATE TABLE sections (id int, CHECK (length(ROW(sections.*)::text) < 5));
ALTER TABLE sections ADD COLUMN capacity int DEFAULT 12345;
INSERT INTO sections VALUES (1) RETURNING id;

CREATE TABLE fees (cents int, CHECK (cents(fees) <> 1), CHECK (((ARRAY[fees])[1]).cents <> 2),
  CHECK (ROW((fees).*, 0)::text <> '(3,0)'), CHECK (ROW(fees)::text <> '("(4,0)")'));
ALTER TABLE fees RENAME cents TO fees;
ALTER TABLE fees ADD cents int DEFAULT 0;
INSERT INTO fees VALUES (1);
INSERT INTO fees VALUES (2);
INSERT INTO fees VALUES (3);
INSERT INTO fees VALUES (4);
INSERT INTO fees VALUES (5, 1) RETURNING *;
