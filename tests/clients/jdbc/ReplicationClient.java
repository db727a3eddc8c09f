import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

/** Prints and acknowledges the changes of the slot in the first argument, until it is terminated. */
public class ReplicationClient {
  private static final Map<Character, String> ACTIONS =
      Map.of('I', "insert", 'U', "update", 'D', "delete");

  public static void main(String[] arguments) throws SQLException {
    Map<String, String> environment = System.getenv();
    Properties properties = new Properties();
    properties.putAll(Map.of("user", environment.get("PGUSER"),
        "password", environment.get("PGPASSWORD"), "replication", "database",
        "assumeMinServerVersion", "10", "preferQueryMode", "simple"));
    String url = String.format("jdbc:postgresql://%s:%s/%s",
        environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
    try (Connection connection = DriverManager.getConnection(url, properties)) {
      printChanges(connection.unwrap(PGConnection.class).getReplicationAPI().replicationStream()
          .logical().withSlotName(arguments[0]).withSlotOption("proto_version", 1)
          .withSlotOption("publication_names", "changes").withSlotOption("messages", true).start());
    }
  }

  private static void printChanges(PGReplicationStream stream) throws SQLException {
    while (true) {
      ByteBuffer message = stream.read();
      char type = (char) message.get();
      if (ACTIONS.containsKey(type)) {
        // The relation, the kind of row, its column count, and the kind of its first value.
        message.position(message.position() + 4 + 1 + 2 + 1);
        byte[] value = new byte[message.getInt()];
        message.get(value);
        System.out.println(ACTIONS.get(type) + " " + new String(value, StandardCharsets.UTF_8));
      } else if (type == 'C') {
        stream.setFlushedLSN(stream.getLastReceiveLSN());
        stream.forceUpdateStatus();
      }
    }
  }
}
