SELECT 'control', json_build_array(VARIADIC ARRAY[1, 2]);
SELECT json_build_array(VARIADIC ARRAY['1', 2]);
SELECT concat_ws(',', VARIADIC ARRAY[date '2025-01-01', timestamp '2025-01-01 10:00']);
CREATE VIEW documents AS SELECT json_build_array(VARIADIC ARRAY['1', 2]);
TABLE documents;
CREATE TABLE labels (label text DEFAULT concat_ws(',', VARIADIC ARRAY['01', 2]));
INSERT INTO labels DEFAULT VALUES RETURNING *;
