// Prints the type of each row and commit message of the slot in argv, up to the second commit. The
// first two connections end after a row, and the next one starts at the confirmed LSN.
const { setTimeout } = require("timers/promises");
const { LogicalReplicationService, PgoutputPlugin } = require("pg-logical-replication");

const plugin = new PgoutputPlugin({ protoVersion: 1, publicationNames: ["changes"] });

function incrementLsn(lsn) {
  const [high, low] = lsn.split("/").map((part) => BigInt(`0x${part}`));
  const next = (high << 32n) + low + 1n;
  return `${(next >> 32n).toString(16)}/${(next & 0xffffffffn).toString(16)}`;
}

// Returns the LSN that the library has confirmed for the last message.
async function readMessages(startLsn, lastTag, lastTagCount) {
  const service = new LogicalReplicationService({}, { acknowledge: { auto: false, timeoutSeconds: 0 } });
  try {
    return await new Promise((resolve, reject) => {
      service.on("error", reject);
      service.on("data", (lsn, { tag }) => {
        // Automatic confirmations would include the messages that are in the same packet.
        if (lastTagCount === 0) return;
        service.acknowledge(lsn);
        if (tag === "begin" || tag === "relation") return;
        console.log(tag);
        if (tag === lastTag && --lastTagCount === 0) resolve(incrementLsn(lsn));
      });
      service.subscribe(plugin, process.argv[2], startLsn).catch(reject);
    });
  } catch (error) {
    // The previous connection can still hold the slot.
    if (error.code !== "55006") throw error;
    await setTimeout(20);
  } finally {
    await service.stop();
  }
  return readMessages(startLsn, lastTag, lastTagCount);
}

async function runClient() {
  let lsn = "0/0";
  for (let count = 0; count < 2; ++count) lsn = await readMessages(lsn, "insert", 1);
  await readMessages(lsn, "commit", 2);
}

runClient();
