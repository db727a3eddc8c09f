import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Does what node/replication_client.js does, with JDBC. */
public class ReplicationClient {
  static final Map<Character, String> TAGS = Map.of('I', "insert", 'D', "delete", 'C', "commit");

  public static void main(String[] arguments) throws Exception {
    LogSequenceNumber lsn = LogSequenceNumber.INVALID_LSN;
    for (int count = 0; count < 2; ++count) lsn = readMessages(arguments[0], lsn, "insert", 1);
    readMessages(arguments[0], lsn, "commit", 2);
  }

  /** Confirms each message, and returns the LSN of the last one. */
  static LogSequenceNumber readMessages(String slotName, LogSequenceNumber startLsn, String lastTag,
      int lastTagCount) throws Exception {
    Map<String, String> environment = System.getenv();
    String url = String.format(
        "jdbc:postgresql://%s:%s/%s?replication=database&preferQueryMode=simple&assumeMinServerVersion=15",
        environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
    while (true) {
      try (Connection connection = DriverManager.getConnection(
               url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
        PGReplicationStream stream = connection.unwrap(PGConnection.class).getReplicationAPI()
            .replicationStream().logical().withSlotName(slotName).withStartPosition(startLsn)
            .withSlotOption("proto_version", 1).withSlotOption("publication_names", "changes").start();
        while (lastTagCount > 0) {
          String tag = TAGS.get((char) stream.read().get());
          stream.setFlushedLSN(stream.getLastReceiveLSN());
          stream.forceUpdateStatus();
          if (tag != null) System.out.println(tag);
          if (lastTag.equals(tag)) --lastTagCount;
        }
        return stream.getLastReceiveLSN();
      } catch (SQLException error) {
        // The previous connection can still hold the slot.
        if (!"55006".equals(error.getSQLState())) throw error;
        Thread.sleep(20);
      }
    }
  }
}
