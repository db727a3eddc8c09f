import java.math.BigDecimal;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Prints the results of JDBC calls on shop_schema.sql, in the database of the PG* variables. */
public class JdbcWorkload {
  public static void main(String[] arguments) throws SQLException {
    Map<String, String> environment = System.getenv();
    String url = String.format("jdbc:postgresql://%s:%s/%s?escapeSyntaxCallMode=call",
        environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
    try (Connection connection = DriverManager.getConnection(
             url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
      System.out.println(connection.isValid(60) + " " + connection.getSchema());
      printMetadata(connection.getMetaData());
      callProcedure(connection);
      modifyRows(connection);
      readRows(connection);
    }
  }

  /** Prints the columns named in {@code labels}, or all columns if it is empty. */
  static void printRows(ResultSet rows, String... labels) throws SQLException {
    while (rows.next()) {
      List<String> values = new ArrayList<>();
      for (String label : labels) values.add(rows.getString(label));
      for (int index = 1; labels.length == 0 && index <= rows.getMetaData().getColumnCount(); ++index) {
        values.add(rows.getString(index));
      }
      System.out.println(values);
    }
  }

  static void printMetadata(DatabaseMetaData metadata) throws SQLException {
    System.out.println(metadata.getDatabaseMajorVersion() + " " + metadata.getMaxColumnsInIndex()
        + " " + metadata.getMaxTableNameLength() + " " + metadata.getDefaultTransactionIsolation());
    System.out.println(metadata.getSQLKeywords());
    printRows(metadata.getSchemas());
    printRows(metadata.getTables(null, "public", "%", null));
    printRows(metadata.getColumns(null, "archive", "%", "%"));
    for (String table : List.of("customers", "orders", "Order Lines")) {
      printRows(metadata.getColumns(null, "public", table, "%"));
      printRows(metadata.getPrimaryKeys(null, "public", table));
      printRows(metadata.getImportedKeys(null, "public", table));
      printRows(metadata.getExportedKeys(null, "public", table));
      printRows(metadata.getBestRowIdentifier(null, "public", table, 0, false));
      printRows(metadata.getIndexInfo(null, "public", table, false, true), "INDEX_NAME",
          "NON_UNIQUE", "ORDINAL_POSITION", "COLUMN_NAME", "ASC_OR_DESC", "FILTER_CONDITION");
    }
    printRows(metadata.getTablePrivileges(null, "public", "orders"));
    printRows(metadata.getFunctions(null, "public", "%"));
    try (ResultSet types = metadata.getTypeInfo()) {
      while (types.next()) {
        String name = types.getString("TYPE_NAME");
        if (List.of("int8", "_text", "order_status").contains(name)) {
          System.out.println(name + " " + types.getInt("DATA_TYPE"));
        }
      }
    }
  }

  static void callProcedure(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
         CallableStatement call = connection.prepareCall("{call increment(?, ?)}")) {
      statement.execute("CREATE PROCEDURE increment(INOUT number int, OUT label text)"
          + " LANGUAGE plpgsql AS 'BEGIN label := number; number := number + 1; END'");
      call.registerOutParameter(1, Types.INTEGER);
      call.registerOutParameter(2, Types.VARCHAR);
      for (int number = 0; number < 7; ++number) {
        call.setInt(1, number);
        call.execute();
        System.out.println(call.getInt(1) + " " + call.getString(2));
      }
    }
  }

  static void modifyRows(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    try (PreparedStatement insertion = connection.prepareStatement(
             "INSERT INTO customers (email, tags, created_at, profile) VALUES (?, ?, ?, ?)",
             Statement.RETURN_GENERATED_KEYS)) {
      for (int number = 0; number < 12; ++number) {
        insertion.setString(1, number + "@example.org");
        insertion.setArray(2, connection.createArrayOf("text", new String[] {"n", "" + number}));
        insertion.setTimestamp(3, new Timestamp(1_700_000_000_000L + number));
        insertion.setObject(4, "{\"n\": " + number + "}", Types.OTHER);
        insertion.addBatch();
      }
      System.out.println(Arrays.toString(insertion.executeBatch()));
      printRows(insertion.getGeneratedKeys(), "email", "name", "tags", "created_at", "profile");
    }
    connection.commit();
    var savepoint = connection.setSavepoint();
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate("UPDATE orders SET total = -1 WHERE id = 1");
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
      connection.rollback(savepoint);
    }
    try (Statement statement = connection.createStatement(
             ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
         ResultSet rows = statement.executeQuery(
             "SELECT customer_id, id, total FROM orders WHERE id = 2")) {
      rows.next();
      rows.updateBigDecimal("total", new BigDecimal("99.95"));
      rows.updateRow();
    }
    connection.commit();
  }

  static void readRows(Connection connection) throws SQLException {
    connection.setReadOnly(true);
    try (PreparedStatement query = connection.prepareStatement(
             "SELECT id, status, total, ordered_on FROM orders WHERE customer_id <= ? ORDER BY id")) {
      query.setFetchSize(4);
      // From its fifth execution on, the statement is named and has binary results.
      for (int customerId = 1; customerId <= 7; ++customerId) {
        query.setInt(1, customerId);
        printRows(query.executeQuery());
      }
      ResultSetMetaData columns = query.getMetaData();
      for (int index = 1; index <= columns.getColumnCount(); ++index) {
        System.out.println(List.of(columns.getTableName(index), columns.getColumnTypeName(index),
            columns.getColumnType(index), columns.isNullable(index), columns.isAutoIncrement(index)));
      }
    }
    connection.commit();
  }
}
