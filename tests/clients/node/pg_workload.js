// Prints the results of node-postgres calls on shop_schema.sql.
const { Pool } = require("pg");
const Cursor = require("pg-cursor");

async function runWorkload() {
  const pool = new Pool({ max: 3 });
  const insertion = {
    name: "insert-customer",
    text: "INSERT INTO customers (id, email, tags, profile, created_at) VALUES ($1, $2, $3, $4, $5) RETURNING *",
  };
  const results = await Promise.all([31, 32, 33, 34, 35].map((id) =>
    pool.query({ ...insertion, values: [id, `${id}@example.org`, ["a", null], { id }, new Date(id)] })));
  for (const result of results) console.log(result.rowCount, result.rows[0]);

  const client = await pool.connect();
  await client.query("BEGIN");
  const update = await client.query(
    'UPDATE "Order Lines" SET picture = $1 WHERE order_id = ANY($2) RETURNING picture, delay',
    [Buffer.from([0, 1, 255]), [5]]);
  console.log(update.command, update.rows);
  const cursor = client.query(new Cursor("SELECT id, status, total FROM orders ORDER BY id"));
  console.log(await cursor.read(2), await cursor.read(2));
  await cursor.close();
  await client.query("COMMIT");
  await client.query("INSERT INTO orders (customer_id) VALUES ($1)", [999]).catch((error) =>
    console.log(error.code, error.schema, error.table, error.constraint, error.detail));
  client.release();
  await pool.end();
}

runWorkload();
