-- These statements are in the order of pg_dump, where routines precede keys.
SET check_function_bodies = false;
CREATE TABLE public.balances (seller_id integer NOT NULL, cents bigint);
CREATE PROCEDURE public.credit_as_string(id integer, amount bigint) LANGUAGE sql
  AS 'INSERT INTO public.balances VALUES (id, amount) ON CONFLICT (seller_id) DO UPDATE SET cents = balances.cents + amount';
CREATE PROCEDURE public.credit_seller(id integer, amount bigint) LANGUAGE sql BEGIN ATOMIC
  INSERT INTO public.balances VALUES (id, amount) ON CONFLICT (seller_id) DO UPDATE SET cents = balances.cents + amount;
END;
ALTER TABLE ONLY public.balances ADD CONSTRAINT balances_pkey PRIMARY KEY (seller_id);
RESET check_function_bodies;
CALL credit_as_string(1, 100);
SELECT 'control', cents FROM balances;
CALL credit_seller(1, 100);
SELECT 'balance', cents FROM balances;
