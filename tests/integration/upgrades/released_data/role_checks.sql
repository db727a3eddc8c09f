-- The checks for roles.sql. They precede checks.sql.
SELECT rolname, rolinherit, rolcreatedb, rolcanlogin, extract(epoch FROM rolvaliduntil), rolconfig
    FROM pg_roles WHERE rolname LIKE 'released%' ORDER BY 1;
SELECT pg_has_role('released_lead', 'released_clerk', 'MEMBER WITH ADMIN OPTION'),
    has_database_privilege('released_lead', 'released_other', 'CONNECT');
SELECT item::text FROM pg_class, unnest(relacl) item
    WHERE relname = 'currencies' AND item::text LIKE '%/released_lead';
SELECT upper(name), hit_count, tableowner FROM labels, pg_tables WHERE tablename = 'labels';
SET ROLE released_lead;
SELECT count(*) FROM shop.currencies;
SELECT count(*) FROM shop.accounts;
RESET ROLE;
