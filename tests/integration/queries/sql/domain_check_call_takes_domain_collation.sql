CREATE FUNCTION is_upper(value text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT upper(value) = value';
CREATE FUNCTION has_letter(value text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT upper(value) <> lower(value)';
CREATE DOMAIN code AS text COLLATE "C" CHECK (is_upper(VALUE));
CREATE DOMAIN word AS text COLLATE "C" CHECK (has_letter(VALUE));
CREATE DOMAIN control_code AS text CHECK (is_upper(VALUE));
SELECT 'é'::code;
SELECT 'é'::word;
SELECT 'é'::control_code;
