SET timezone = 'Asia/Tokyo';
SELECT 'control', to_char(timestamptz '2025-06-10 12:00Z', 'HH24:MI TZ');
SET timezone = 'ICT-7';
SELECT to_char(timestamptz '2025-06-10 12:00Z', 'HH24:MI TZ');
SET datestyle = 'SQL';
SELECT timestamptz '2025-06-10 12:00Z';
