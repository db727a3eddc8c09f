SET timezone = 'America/New_York';
SELECT 'control', nullif(date '2025-06-10', date '1970-01-01');
SELECT nullif(date '2025-06-10', timestamp 'epoch'), nullif(timestamp '2025-06-10 18:30', timestamptz 'epoch');
SELECT pg_typeof(nullif(date '2025-06-10', now())), nullif(date '2025-06-10', timestamp 'epoch') + 1;
