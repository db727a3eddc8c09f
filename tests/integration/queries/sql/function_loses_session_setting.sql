CREATE FUNCTION select_time_zone(zone text) RETURNS text LANGUAGE plpgsql SET timezone = 'UTC'
  AS $$BEGIN RETURN set_config('timezone', zone, false); END$$;
SET timezone = 'Europe/Berlin';
BEGIN;
SET LOCAL timezone = 'Asia/Tokyo';
SELECT select_time_zone('Europe/Berlin');
SELECT timestamptz '2024-03-04 20:00+00'::date;
COMMIT;
-- The control assigns a value that differs from the session's.
BEGIN;
SET LOCAL timezone = 'Asia/Tokyo';
SELECT 'control', select_time_zone('Europe/Paris');
SELECT 'control', timestamptz '2024-03-04 20:00+00'::date;
COMMIT;
-- A rollback undoes the assignment, and an enclosing function keeps it.
CREATE FUNCTION undo_assignment() RETURNS void LANGUAGE plpgsql SET app.tenant = 'inner'
  AS $$BEGIN SET app.tenant = 'session'; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END$$;
CREATE FUNCTION assign_tenant() RETURNS void LANGUAGE sql SET "App.Tenant" = 'inner' AS $$SET app.tenant = 'session'$$;
CREATE FUNCTION call_assignment() RETURNS void LANGUAGE sql SET app.tenant = 'outer' AS 'SELECT assign_tenant()';
SET app.tenant = 'session';
BEGIN;
SET LOCAL app.tenant = 'local';
SELECT undo_assignment();
SHOW app.tenant;
SELECT call_assignment();
SHOW app.tenant;
COMMIT;
