// Runs the migrations, queues and jobs of pg-boss, whose job table has one partition per queue.
const { setTimeout } = require("node:timers/promises");
const { Pool } = require("pg");
const PgBoss = require("pg-boss");

async function runWorkload() {
  const pool = new Pool({ max: 10 });
  const db = { executeSql: (text, values) => pool.query(text, values) };
  const boss = new PgBoss({ db, schedule: false, supervise: false });
  boss.on("error", (error) => console.log(error.message));
  await boss.start();
  if ((await pool.query("SELECT version() ~ 'Tessera' AS is_tessera")).rows[0].is_tessera)
    await pool.query("SELECT create_distributed_table('pgboss.job', 'name')");
  await boss.createQueue("failures");
  await boss.createQueue("orders", { retryLimit: 1, deadLetter: "failures" });
  await boss.createQueue("reports", { policy: "short" });
  console.log((await boss.getQueues()).map((queue) => queue.name).sort().join());

  const reportIds = [await boss.send("reports", {}), await boss.send("reports", {})];
  console.log(reportIds.map((id) => id !== null).join());
  await boss.insert([{ name: "absent" }]).catch((error) => console.log(error.code));

  const jobCount = 40;
  await Promise.all(Array.from({ length: jobCount }, (_, number) => boss.send("orders", { number })));
  const attempts = [];
  // After boss.fail, the return of a handler would complete another worker's retry of the job.
  for (let workerCount = 0; workerCount < 8; ++workerCount) {
    await boss.work("orders", { pollingIntervalSeconds: 0.5 }, async ([job]) => {
      attempts.push(job.data.number);
      if (job.data.number % 10 === 0) throw new Error("order refused");
    });
  }
  while ((await boss.getQueueSize("orders", { before: "completed" })) > 0) await setTimeout(20);
  await boss.offWork("orders");
  console.log(attempts.sort((left, right) => left - right).join());
  const failedJobs = await boss.fetch("failures", { batchSize: jobCount });
  console.log(failedJobs.map((job) => job.data.number).sort((left, right) => left - right).join());
  await boss.maintain();

  await boss.purgeQueue("reports");
  await boss.deleteQueue("reports");
  console.log((await pool.query(
    "SELECT name, state, count(*), count(DISTINCT tableoid) AS partition_count FROM pgboss.job GROUP BY 1, 2 ORDER BY 1, 2")).rows);
  await boss.clearStorage();
  console.log(await boss.getQueueSize("failures", { before: "completed" }));
  await boss.stop();
  await pool.end();
}

runWorkload();
