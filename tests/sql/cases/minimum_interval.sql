-- Checks the input of the smallest number of microseconds.
\set VERBOSITY sqlstate
SELECT interval '-9223372036854775808 us', interval '-9223372036854775807 us';
SELECT interval '9223372036854775808 us';
SELECT interval '-9223372036854775809 us';
SELECT interval '-9223372036854775808 days';
SELECT interval '-0.5 s', interval '-0:30', interval '-1-2';
