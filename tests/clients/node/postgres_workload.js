// Prints the results of Postgres.js calls on shop_schema.sql.
const postgres = require("postgres");

async function runWorkload() {
  const sql = postgres({ max: 1 });
  const customers = [41, 42].map((id) => ({ id, email: `${id}@example.org`, tags: ["x", "y z"] }));
  console.log([...await sql`INSERT INTO customers ${sql(customers)} RETURNING id, tags`]);
  const pipelined = await sql.begin((transaction) => [1, 2, 3].map((id) =>
    transaction`UPDATE orders SET status = ${"shipped"} WHERE id = ${id} RETURNING ARRAY[status]`));
  console.log(pipelined.map((rows) => rows[0]));
  for await (const rows of sql`SELECT id FROM customers ORDER BY id`.cursor(10)) {
    console.log(rows.map((row) => row.id));
  }
  const readEvent = async () => (await sql`SELECT * FROM archive.events WHERE customer_id = ${1}`)[0];
  console.log(await readEvent());
  await sql`ALTER TABLE archive.events ADD COLUMN level int DEFAULT 3`;
  console.log(await readEvent());
  await sql.end();
}

runWorkload();
