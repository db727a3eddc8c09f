BEGIN;
SET LOCAL shop.tenant = '7';
COMMIT;
SELECT quote_nullable(current_setting('shop.tenant', true));
SELECT quote_nullable(current_setting('shop.tenant'));
