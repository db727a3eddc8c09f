-- Checks regular expressions whose nested {m,n} quantifiers exceed the limits of RE2.
SELECT name ~ '^(\w{1,30} ?){1,20}$' FROM unnest(ARRAY['Ann B', 'Ann €', 'Ann  B']) AS name;
SELECT regexp_match(host, '^([a-z0-9-]{1,63}\.){1,127}[a-z]{2,63}$') FROM unnest(ARRAY['a.example.com', 'example.c', repeat('a', 64) || '.com']) AS host;
