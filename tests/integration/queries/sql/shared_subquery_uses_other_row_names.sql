SET client_min_messages = warning;
DROP TABLE IF EXISTS card_entries, bank_entries;
CREATE TABLE card_entries (entry_id int PRIMARY KEY, debit bigint, credit bigint);
CREATE TABLE bank_entries (entry_id int PRIMARY KEY, credit bigint, debit bigint);
INSERT INTO card_entries (entry_id, debit, credit) VALUES (1, 100, 0);
INSERT INTO bank_entries (entry_id, debit, credit) VALUES (2, 0, 250);
-- Control: different aliases make the texts differ.
SELECT 'control', entry_id, (SELECT jsonb_object_agg(key, value) FROM jsonb_each(to_jsonb(c)) WHERE value <> '0') FROM card_entries c
UNION ALL
SELECT 'control', entry_id, (SELECT jsonb_object_agg(key, value) FROM jsonb_each(to_jsonb(b)) WHERE value <> '0') FROM bank_entries b
ORDER BY 2;
SELECT entry_id, (SELECT jsonb_object_agg(key, value) FROM jsonb_each(to_jsonb(e)) WHERE value <> '0') FROM card_entries e
UNION ALL
SELECT entry_id, (SELECT jsonb_object_agg(key, value) FROM jsonb_each(to_jsonb(e)) WHERE value <> '0') FROM bank_entries e
ORDER BY 1;
