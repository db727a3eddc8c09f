CREATE SEQUENCE "2024";
PREPARE advance AS SELECT nextval($1);
EXECUTE advance(2024::text);
EXECUTE advance('2024'::varchar);
SELECT '2024'::text::regclass;
-- Only an untyped literal is an OID.
SELECT '"2024"'::regclass::oid AS sequence_oid \gset
EXECUTE advance(:'sequence_oid');
EXECUTE advance(:'sequence_oid'::text);
