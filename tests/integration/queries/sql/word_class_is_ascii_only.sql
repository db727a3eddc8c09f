SELECT regexp_replace('José Müller', '[^[:word:] ]', '', 'g');
SELECT '中' ~* '[[:upper:]]', '中' ~* '[[:lower:]]';
-- Control.
SELECT regexp_replace('José Müller', '[^\w ]', '', 'g');
SELECT '中' ~ '[[:upper:]]', '中' ~ '(?i)[[:lower:]]', '中' ~* '[^[:upper:]]', 'a' ~* '[[:upper:]]', '_' ~ '[[:word:]]';
SELECT 'é' COLLATE "C" ~ '[[:word:]]', 'é' COLLATE "C" ~* '[[:upper:]]', ':' ~* '[:upper:]', 'l' ~* '[:upper:]';
