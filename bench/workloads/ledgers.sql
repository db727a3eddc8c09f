-- The functions and triggers of ledgers.py.

-- Entries keep their account's balance current.
CREATE FUNCTION apply_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + NEW.amount, updated_at = now() WHERE id = NEW.account_id;
    RETURN NULL;
END $$;
CREATE TRIGGER apply_entry AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION apply_entry();

CREATE FUNCTION post_leg(transfer_id uuid, account_id bigint, amount bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + amount, version = version + 1 WHERE id = account_id;
    IF NOT FOUND THEN RAISE EXCEPTION 'account % does not exist', account_id; END IF;
    INSERT INTO postings VALUES (account_id, transfer_id, amount);
END $$;

-- A repeated request has no effect. The order of the legs prevents deadlocks.
CREATE FUNCTION post_transfer(request_id uuid, source bigint, target bigint, amount bigint)
RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO transfers VALUES (request_id, source, target, amount);
    PERFORM post_leg(request_id, least(source, target), amount * sign(source - target)::int);
    PERFORM post_leg(request_id, greatest(source, target), amount * sign(target - source)::int);
    RETURN 'posted';
EXCEPTION
    WHEN unique_violation THEN RETURN 'duplicate';
    WHEN check_violation THEN RETURN 'insufficient funds';
END $$;

-- Events are rolled up for each statement.
CREATE FUNCTION count_events() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO page_totals AS total (page_id, day, view_count, byte_count)
    SELECT page_id, created_at::date, count(*), sum(byte_count) FROM new_events GROUP BY 1, 2
    ON CONFLICT (page_id, day) DO UPDATE
    SET view_count = total.view_count + excluded.view_count,
        byte_count = total.byte_count + excluded.byte_count;
    RETURN NULL;
END $$;
CREATE TRIGGER count_events AFTER INSERT ON events REFERENCING NEW TABLE AS new_events
FOR EACH STATEMENT EXECUTE FUNCTION count_events();
