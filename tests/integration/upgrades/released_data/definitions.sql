-- Definitions that the archives contain from 0.3 on. It follows roles.sql.
CREATE EXTENSION citext;
CREATE EXTENSION pgcrypto;
CREATE SCHEMA "Venue data" AUTHORIZATION released_clerk;
SET search_path = "Venue data", public;
CREATE TYPE tier AS ENUM ('floor', 'box');
ALTER TYPE tier ADD VALUE 'balcony' BEFORE 'box';
CREATE SEQUENCE countdown AS smallint INCREMENT -2 MINVALUE 1 MAXVALUE 9 START 9 CYCLE;
CREATE TABLE venues (
    id serial PRIMARY KEY,
    parent_id int REFERENCES venues ON DELETE SET NULL,
    name citext NOT NULL UNIQUE,
    tiers tier[] DEFAULT '{floor,box}' CHECK ('floor' = ANY (tiers)),
    details jsonb DEFAULT jsonb_build_object('city', 'Oslo') CHECK (details ? 'city'),
    intermission interval minute DEFAULT '15',
    token uuid DEFAULT gen_random_uuid(),
    created_at timestamptz DEFAULT now(),
    created_by text DEFAULT current_user,
    source text DEFAULT 'countdown'::regclass::text
);
CREATE INDEX venue_cities ON venues ((details ->> 'city'), id DESC NULLS LAST);
CREATE TABLE seats (
    venue_id int,
    number bigint GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5),
    removed int,
    code varchar(12) CONSTRAINT code_format CHECK (code ~ '^S[0-9]+$' AND code NOT LIKE '%000'),
    tier tier DEFAULT 'balcony',
    price int DEFAULT 10 * 2 + 1,
    label text GENERATED ALWAYS AS (CASE WHEN tier > 'floor' THEN lower(code) ELSE coalesce(code, '-') END) STORED,
    PRIMARY KEY (venue_id, number),
    CONSTRAINT box_price CHECK (tier NOT IN ('box') OR price >= 20)
);
SELECT create_distributed_table('seats', 'venue_id') \g /dev/null
CREATE UNIQUE INDEX seat_codes ON seats (lower(code)) INCLUDE (price) WHERE tier <> 'floor';
CREATE INDEX seat_prices ON seats (venue_id, (price * 2));
CREATE TABLE holds (
    venue_id int,
    number bigint,
    holder text,
    PRIMARY KEY (venue_id, number)
);
SELECT create_distributed_table('holds', 'venue_id') \g /dev/null
ALTER TABLE holds ADD CONSTRAINT held_seat FOREIGN KEY (venue_id, number) REFERENCES seats
    MATCH FULL DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE holds ADD CONSTRAINT one_hold UNIQUE NULLS NOT DISTINCT (holder);
CREATE TABLE receipts (id int PRIMARY KEY, holder text REFERENCES holds (holder) ON UPDATE CASCADE ON DELETE RESTRICT);
INSERT INTO venues (name, parent_id) VALUES ('Arena', NULL), ('Annex', 1), ('Club', NULL);
INSERT INTO seats (venue_id, number, code, tier) OVERRIDING SYSTEM VALUE
    SELECT n % 3 + 1, -n, 'S' || n, (enum_range(NULL::tier))[n % 3 + 1] FROM generate_series(1, 30) n;
INSERT INTO holds VALUES (2, -1, 'ann'), (3, -2, NULL), (1, -3, 'x');
INSERT INTO receipts VALUES (1, 'ann');
ALTER TABLE seats DROP COLUMN removed, ALTER COLUMN price TYPE numeric(8, 2);
ALTER TABLE holds ADD CONSTRAINT long_holder CHECK (length(holder) > 1) NOT VALID;
ALTER TABLE seats ADD CONSTRAINT seat_venue FOREIGN KEY (venue_id) REFERENCES venues NOT VALID;
CREATE VIEW box_seats (venue, seat_code, tier, price) AS
    SELECT venue_id, code, tier, price FROM seats WHERE tier = 'box';
CREATE VIEW venue_paths AS WITH RECURSIVE paths AS (
    SELECT id, name::text AS path FROM venues WHERE parent_id IS NULL
    UNION ALL SELECT venues.id, path || '/' || name FROM venues JOIN paths ON parent_id = paths.id
) SELECT * FROM paths;
CREATE VIEW seat_ranks AS SELECT path, code, rank() OVER (PARTITION BY venue_id ORDER BY number),
        EXISTS (SELECT FROM holds WHERE (venue_id, number) = (seats.venue_id, seats.number)) AS is_held
    FROM seats LEFT JOIN venue_paths ON id = venue_id;
CREATE VIEW tier_totals AS SELECT item, count(*) FILTER (WHERE name = 'ARENA') AS arena_count
    FROM venues, LATERAL unnest(tiers) item GROUP BY ROLLUP (item);
ALTER TABLE venues RENAME COLUMN name TO title;
ALTER TYPE tier RENAME VALUE 'balcony' TO 'gallery';
GRANT USAGE ON SCHEMA "Venue data" TO released_lead;
GRANT SELECT ON box_seats TO released_lead;
GRANT USAGE ON SEQUENCE countdown TO released_lead;
COMMENT ON COLUMN seats.price IS 'In euros';
COMMENT ON INDEX seat_codes IS 'Ignores letter case';
COMMENT ON VIEW box_seats IS 'Updatable';
COMMENT ON TYPE tier IS 'In ascending price';
RESET search_path;
