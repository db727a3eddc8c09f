-- Checks the setting temp_file_limit.
SHOW temp_file_limit;
SELECT setting, unit FROM pg_settings WHERE name = 'temp_file_limit';
SET temp_file_limit = -2;
SET work_mem = '64kB';
SET temp_file_limit = 1024;
SHOW temp_file_limit;
SELECT setting, unit FROM pg_settings WHERE name = 'temp_file_limit';
SELECT n FROM generate_series(1, 100000) n ORDER BY md5(n::text) OFFSET 99999;
SELECT n FROM generate_series(1, 5000) n ORDER BY md5(n::text) OFFSET 4999;
SELECT count(DISTINCT md5(n::text)) FROM generate_series(1, 100000) n;
DECLARE held CURSOR WITH HOLD FOR SELECT md5(n::text) FROM generate_series(1, 100000) n;
SET temp_file_limit = 0;
SELECT n FROM generate_series(1, 3) n ORDER BY n DESC;
SELECT n FROM generate_series(1, 5000) n ORDER BY md5(n::text) OFFSET 4999;
RESET temp_file_limit;
SELECT n FROM generate_series(1, 100000) n ORDER BY md5(n::text) OFFSET 99999;
