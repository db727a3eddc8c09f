SELECT 'control', '90'::interval minute;
SELECT duration::interval minute, duration::interval hour, duration::interval day FROM (VALUES ('90'), ('7200')) AS settings(duration);
