-- A cast through text is no row constructor, so NULL fields compare as equal.
CREATE TYPE pair AS (a int, b text);
SELECT ROW(1, NULL)::text::pair IN (ROW(1, NULL)::text::pair);
