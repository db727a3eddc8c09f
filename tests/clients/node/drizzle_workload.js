// Creates and changes a schema as `drizzle-kit push` does, and uses the ORM.
const { pushSchema } = require('drizzle-kit/api');
const { eq, sql } = require('drizzle-orm');
const { drizzle } = require('drizzle-orm/node-postgres');
const core = require('drizzle-orm/pg-core');
const { Pool } = require('pg');

function defineSchema(extraColumns) {
  const venueKind = core.pgEnum('venue_kind', ['hall', 'arena']);
  const venues = core.pgTable('venues', {
    id: core.serial().primaryKey(),
    name: core.varchar({ length: 80 }).notNull().unique(),
    kind: venueKind().default('hall'),
    ...extraColumns,
  });
  const tickets = core.pgTable(
    'tickets',
    {
      id: core.uuid().primaryKey().defaultRandom(),
      venue_id: core.integer().references(() => venues.id, { onDelete: 'cascade' }),
      cents: core.integer().notNull().default(0),
    },
    (table) => [core.index('tickets_by_cents').on(table.cents)],
  );
  return { venueKind, venues, tickets };
}

// drizzle-kit draws its progress on the standard output.
async function pushQuietly(schema, database) {
  const write = process.stdout.write;
  process.stdout.write = process.stderr.write.bind(process.stderr);
  const result = await pushSchema(schema, database);
  process.stdout.write = write;
  console.log(result.statementsToExecute);
  await result.apply();
}

async function main() {
  const pool = new Pool();
  // drizzle-kit would ask whether the other objects of the schema have been renamed.
  await pool.query('DROP SCHEMA public CASCADE; CREATE SCHEMA public');
  const database = drizzle(pool);
  await pushQuietly(defineSchema({}), database);
  const schema = defineSchema({ settings: core.jsonb().default({}) });
  await pushQuietly(schema, database);
  await pushQuietly(schema, database);
  const { venues, tickets } = schema;
  const [venue] = await database.insert(venues).values({ name: 'Hall' }).returning();
  await database.insert(tickets).values([{ venue_id: venue.id, cents: 5 }, { venue_id: venue.id }]);
  console.log(await database.select({ venue: venues, cents: sql`sum(${tickets.cents})` })
    .from(venues).innerJoin(tickets, eq(tickets.venue_id, venues.id)).groupBy(venues.id));
  await pool.end();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
