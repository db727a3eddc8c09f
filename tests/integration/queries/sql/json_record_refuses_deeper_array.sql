SELECT 'control', * FROM json_to_record('{"a": [1, [2]], "b": [[], []], "c": []}') AS (a text[], b int[], c int[]);
SELECT * FROM json_to_record('{"a": [[1], [[2]]]}') AS (a text[]);
SELECT * FROM jsonb_to_record('{"a": [[1, null], [[2], 3]]}') AS (a jsonb[]);
SELECT * FROM jsonb_to_record('{"a": [[1], [[2]]]}') AS (a int[]);
SELECT * FROM json_to_record('{"a": [[[1]], [2]]}') AS (a text[]);
SELECT * FROM json_to_record('{"a": [[[1]], [[2, 3]]]}') AS (a text[]);
