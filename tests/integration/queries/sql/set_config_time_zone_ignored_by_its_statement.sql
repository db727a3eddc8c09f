SET TimeZone = 'UTC';
SELECT set_config('TimeZone', 'Asia/Tokyo', true), to_char(to_timestamp(0), 'HH24');
