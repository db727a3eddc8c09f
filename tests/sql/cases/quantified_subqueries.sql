-- Checks ANY and ALL of uncorrelated subqueries without rows, with NULL and with several values.
SET client_min_messages = warning;
CREATE TABLE quantified (id integer, amount bigint);
SELECT create_distributed_table('quantified', 'id') \g /dev/null
INSERT INTO quantified VALUES (1, 2), (2, 4), (3, NULL), (4, 3), (5, 9);
SELECT id, amount > ALL (SELECT amount FROM quantified WHERE id < 1), amount = ALL (SELECT amount FROM quantified WHERE id < 1),
    amount <> ANY (SELECT amount FROM quantified WHERE id < 1), amount + 0.5 <= ANY (SELECT amount FROM quantified WHERE id < 1) FROM quantified ORDER BY id;
SELECT id, amount > ALL (SELECT amount FROM quantified WHERE id = 1), amount = ALL (SELECT amount FROM quantified WHERE id = 1),
    amount <> ANY (SELECT amount FROM quantified WHERE id = 1), amount + 0.5 <= ANY (SELECT amount FROM quantified WHERE id = 1) FROM quantified ORDER BY id;
SELECT id, amount > ALL (SELECT amount FROM quantified WHERE id < 3), amount = ALL (SELECT amount FROM quantified WHERE id < 3),
    amount <> ANY (SELECT amount FROM quantified WHERE id < 3), amount + 0.5 <= ANY (SELECT amount FROM quantified WHERE id < 3) FROM quantified ORDER BY id;
SELECT id, amount > ALL (SELECT amount FROM quantified WHERE id < 4), amount = ALL (SELECT amount FROM quantified WHERE id < 4),
    amount <> ANY (SELECT amount FROM quantified WHERE id < 4), amount + 0.5 <= ANY (SELECT amount FROM quantified WHERE id < 4) FROM quantified ORDER BY id;
SELECT id, amount > ALL (SELECT amount FROM quantified WHERE id = 3), amount = ALL (SELECT amount FROM quantified WHERE id = 3),
    amount <> ANY (SELECT amount FROM quantified WHERE id = 3), amount + 0.5 <= ANY (SELECT amount FROM quantified WHERE id = 3) FROM quantified ORDER BY id;
DROP TABLE quantified;
