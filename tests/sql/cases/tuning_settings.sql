-- Settings that tune PostgreSQL are validated, shown and rolled back like any other.
SET enable_seqscan = false;
SET maintenance_work_mem = '1024MB';
SET effective_cache_size = 1024;
SET random_page_cost = 1.10;
SET max_parallel_workers_per_gather = 0;
SET plan_cache_mode = FORCE_GENERIC_PLAN;
SET deadlock_timeout = 2000;
BEGIN;
SET LOCAL enable_hashjoin = off;
SHOW enable_hashjoin;
COMMIT;
SELECT name, current_setting(name) FROM pg_settings
WHERE name IN ('enable_seqscan', 'enable_hashjoin', 'maintenance_work_mem', 'effective_cache_size', 'random_page_cost',
               'max_parallel_workers_per_gather', 'plan_cache_mode', 'deadlock_timeout')
ORDER BY name;
SET enable_seqscan = sometimes;
SET maintenance_work_mem = 'much';
SET random_page_cost = -1;
SET plan_cache_mode = other;
SET enable_nothing = on;
