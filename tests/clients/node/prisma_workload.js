// Creates and changes a schema with `prisma db push`, and uses the ORM.
// With a driver adapter, Prisma runs the WebAssembly builds of its engines.
const { spawn } = require('child_process');
const fs = require('fs');
const os = require('os');
const path = require('path');
const { PrismaPg } = require('@prisma/adapter-pg');
const { Client } = require('pg');

const CONFIGURATION = `
const { PrismaPg } = require('@prisma/adapter-pg');
// The adapter lacks the catalog types "char" and name, with PostgreSQL too, so it gets text.
const { prototype } = require(
  require.resolve('pg/lib/result', { paths: [require.resolve('@prisma/adapter-pg')] }));
const { addFields } = prototype;
prototype.addFields = function (fields) {
  for (const field of fields) if ([18, 19].includes(field.dataTypeID)) field.dataTypeID = 25;
  addFields.call(this, fields);
};
module.exports = {
  experimental: { adapter: true },
  engine: 'js',
  schema: 'schema.prisma',
  adapter: async () => new PrismaPg({ connectionString: process.env.DATABASE_URL }),
};`;

function formatSchema(extraFields) {
  return `
generator client {
  provider = "prisma-client-js"
  engineType = "client"
  output = "client"
}
datasource database {
  provider = "postgresql"
  url = env("DATABASE_URL")
}
enum VenueKind {
  hall
  arena
}
model Venue {
  id Int @id @default(autoincrement())
  name String @unique @database.VarChar(80)
  kind VenueKind @default(hall)
  tickets Ticket[]
  ${extraFields}
}
model Ticket {
  id String @id @default(dbgenerated("gen_random_uuid()")) @database.Uuid
  venue Venue @relation(fields: [venueId], references: [id], onDelete: Cascade)
  venueId Int
  cents Int @default(0)
  soldAt DateTime @default(now())
  @@index([cents])
}`;
}

// Returns the match of `resultPattern` in the output. The command lingers after its result, so this ends it.
async function runPrisma(directory, parameters, resultPattern) {
  const child = spawn(process.execPath, [require.resolve('prisma/build/index.js'), ...parameters], {
    cwd: directory,
    stdio: ['ignore', 'pipe', 'inherit'],
    // The paths of existing files keep Prisma from downloading the native engines, which it does not run.
    env: {
      ...process.env,
      CHECKPOINT_DISABLE: '1',
      PRISMA_QUERY_ENGINE_LIBRARY: __filename,
      PRISMA_SCHEMA_ENGINE_BINARY: __filename,
    },
  });
  let output = '';
  for await (const chunk of child.stdout) {
    output += chunk;
    const match = output.match(resultPattern);
    if (match) {
      child.kill('SIGKILL');
      return match[0];
    }
  }
  throw new Error(`prisma ${parameters.join(' ')} failed: ${output}`);
}

async function pushSchema(directory, extraFields) {
  fs.writeFileSync(path.join(directory, 'schema.prisma'), formatSchema(extraFields));
  console.log(await runPrisma(directory, ['db', 'push', '--skip-generate'], /(now|already) in sync/));
}

async function useClient(prisma) {
  const venue = await prisma.venue.create({
    data: { name: 'Hall', labels: ['old'], tickets: { create: [{ cents: 5 }, {}] } },
  });
  await prisma.$transaction(async (transaction) => {
    await transaction.ticket.updateMany({
      where: { venue: { id: venue.id } }, data: { cents: { increment: 2 } },
    });
    await transaction.venue.upsert({
      where: { name: 'Hall' }, create: { name: 'Hall' }, update: { settings: { seats: 9 } },
    });
  });
  await prisma.venue.create({ data: { name: 'Hall' } }).catch((error) => console.log(error.code));
  console.log(JSON.stringify(await prisma.venue.findMany({
    where: { settings: { path: ['seats'], gt: 5 }, name: { contains: 'HAL', mode: 'insensitive' } },
    include: { tickets: { select: { cents: true }, orderBy: { cents: 'asc' } }, _count: true },
  })));
  console.log(await prisma.ticket.groupBy({ by: ['venueId'], _sum: { cents: true } }));
}

async function main(directory) {
  const { PGUSER, PGPASSWORD = '', PGHOST, PGPORT, PGDATABASE } = process.env;
  const credentials = `${PGUSER}:${encodeURIComponent(PGPASSWORD)}`;
  process.env.DATABASE_URL = `postgresql://${credentials}@${PGHOST}:${PGPORT}/${PGDATABASE}`;
  const client = new Client();
  await client.connect();
  await client.query('DROP SCHEMA public CASCADE; CREATE SCHEMA public');
  await client.end();
  fs.symlinkSync(path.join(__dirname, 'node_modules'), path.join(directory, 'node_modules'));
  fs.writeFileSync(path.join(directory, 'prisma.config.js'), CONFIGURATION);
  const extraFields = 'settings Json @default("{}")\n labels String[]';
  for (const fields of ['', extraFields, extraFields]) await pushSchema(directory, fields);
  await runPrisma(directory, ['generate'], /Generated Prisma Client/);
  const { PrismaClient } = require(path.join(directory, 'client'));
  const adapter = new PrismaPg({ connectionString: process.env.DATABASE_URL });
  const prisma = new PrismaClient({ adapter });
  await useClient(prisma);
  await prisma.$disconnect();
}

const projectDirectory = fs.mkdtempSync(path.join(os.tmpdir(), 'tessera-prisma-'));
process.on('exit', () => fs.rmSync(projectDirectory, { recursive: true }));
main(projectDirectory).catch((error) => {
  console.error(error);
  process.exit(1);
});
