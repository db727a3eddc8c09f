// Creates and changes a schema through TypeORM's schema diff, and uses the ORM.
const { DataSource, EntitySchema } = require('typeorm');

function defineEntities(extraColumns) {
  return [
    new EntitySchema({
      name: 'venue',
      columns: {
        id: { type: 'int', primary: true, generated: true },
        name: { type: 'varchar', length: 80, unique: true },
        kind: { type: 'enum', enum: ['hall', 'arena'], default: 'hall' },
        ...extraColumns,
      },
    }),
    new EntitySchema({
      name: 'ticket',
      columns: {
        id: { type: 'uuid', primary: true, generated: 'uuid' },
        price: { type: 'numeric', precision: 8, scale: 2, default: 0 },
        tags: { type: 'text', array: true, nullable: true },
        createdAt: { type: 'timestamptz', createDate: true },
      },
      relations: { venue: { type: 'many-to-one', target: 'venue', onDelete: 'CASCADE' } },
      indices: [{ columns: ['price'] }],
      checks: [{ expression: '"price" >= 0' }],
    }),
  ];
}

async function synchronizeSchema(extraColumns) {
  const source = new DataSource({ type: 'postgres', entities: defineEntities(extraColumns) });
  await source.initialize();
  const listChanges = async () =>
    (await source.driver.createSchemaBuilder().log()).upQueries.map(({ query }) => query);
  console.log(await listChanges());
  await source.synchronize();
  console.log('remaining changes:', await listChanges());
  return source;
}

async function main() {
  await (await synchronizeSchema({})).destroy();
  const source = await synchronizeSchema({ settings: { type: 'jsonb', default: {} } });
  const venue = await source.getRepository('venue').save({ name: 'Hall' });
  const tickets = source.getRepository('ticket');
  await tickets.save([{ venue, price: 12.5, tags: ['early'] }, { venue, price: 3 }]);
  const found = await tickets.find({ relations: { venue: true }, order: { price: 'ASC' }, take: 5 });
  console.log(found.map(({ id, price, tags, venue }) => [id.length, price, tags, venue]));
  await source.getRepository('venue').delete(venue.id);
  console.log(await tickets.count());
  await source.destroy();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
