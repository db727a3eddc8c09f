SELECT 'control', '10.1.2.3'::inet::text, concat('10.1.2.3'::inet);
SELECT 'client ' || '10.1.2.3'::inet, '2001:db8::1'::inet || ' paid', quote_literal('10.1.2.3'::inet), quote_nullable('10.1.2.3'::inet);
