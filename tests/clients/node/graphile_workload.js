// Runs the migrations and jobs of graphile-worker, with its queue on distributed tables.
const { once } = require("node:events");
const { setTimeout } = require("node:timers/promises");
const { Pool } = require("pg");
const { Logger, makeWorkerUtils, run } = require("graphile-worker");

async function runWorkload() {
  const pgPool = new Pool({ max: 10 });
  pgPool.on("error", (error) => console.log(error.message));
  pgPool.on("connect", (client) => client.on("error", (error) => console.log(error.message)));
  const logger = new Logger(() => (level, message) => {
    if (level === "error" && !message.includes("expected failure")) console.log(message);
  });
  const utils = await makeWorkerUtils({ pgPool, logger });
  await utils.migrate();
  if ((await pgPool.query("SELECT version() ~ 'Tessera' AS is_tessera")).rows[0].is_tessera) {
    for (const table of ["jobs", "job_queues"])
      await pgPool.query(`SELECT create_distributed_table('graphile_worker._private_${table}', 'id')`);
  }

  const finished = [];
  const runner = await run({
    pgPool, logger, concurrency: 4, pollInterval: 100, noHandleSignals: true,
    taskList: {
      record: async ({ number }) => { finished.push(number); },
      fail: async () => { throw new Error("expected failure"); },
    },
  });
  const listener = await pgPool.connect();
  const notification = once(listener, "notification");
  await listener.query('LISTEN "jobs:insert"');

  let remainingCount = 41;
  const completion = new Promise((resolve) =>
    runner.events.on("job:complete", () => --remainingCount === 0 && resolve()));
  const failedId = (await utils.addJob("fail", { number: 100 }, { maxAttempts: 1 })).id;
  await Promise.all(Array.from({ length: 40 }, (_, number) =>
    utils.addJob("record", { number }, number % 4 === 0 ? { queueName: "serial" } : {})));
  await completion;
  // graphile-worker emits job:complete without awaiting the statement that deletes or unlocks the job.
  while ((await pgPool.query("SELECT FROM graphile_worker.jobs WHERE locked_at IS NOT NULL")).rowCount > 0)
    await setTimeout(10);
  console.log((await notification)[0].channel);
  listener.release();
  const runAt = new Date("2100-01-01");
  for (const number of [200, 201]) await utils.addJob("record", { number }, { jobKey: "key", runAt });
  await runner.stop();

  console.log(finished.sort((left, right) => left - right).join());
  console.log((await pgPool.query(
    "SELECT task_identifier, attempts, last_error, key, revision FROM graphile_worker.jobs ORDER BY 1")).rows);
  console.log((await utils.completeJobs([failedId])).map((job) => job.payload));
  await pgPool.query("SELECT graphile_worker.remove_job('key')");
  await utils.cleanup({ tasks: ["GC_JOB_QUEUES", "GC_TASK_IDENTIFIERS"] });
  console.log((await pgPool.query("SELECT count(*) FROM graphile_worker.jobs")).rows);
  await utils.release();
  await pgPool.end();
}

runWorkload();
