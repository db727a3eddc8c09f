// Prints and acknowledges the changes of the slot in argv[2], until it is terminated.
const { LogicalReplicationService, PgoutputPlugin } = require("pg-logical-replication");

const service = new LogicalReplicationService({}, { acknowledge: { auto: true, timeoutSeconds: 1 } });
service.on("data", (lsn, message) => {
  if (["insert", "update", "delete"].includes(message.tag)) {
    console.log(message.tag, (message.new ?? message.key).id);
  }
});
service.on("error", (error) => { throw error; });
service.subscribe(new PgoutputPlugin({ protoVersion: 1, publicationNames: ["changes"] }), process.argv[2]);
