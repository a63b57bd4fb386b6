package dev.trivet.pgwire;

import dev.trivet.cluster.InProcessCluster;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;

/** Gives each test a new connection to the {@link SharedCluster}. */
@ExtendWith(SharedCluster.class)
public abstract class SqlClientTestBase {
  /** A trillion comparisons: it ends only by cancellation. */
  public static final String ENDLESS_QUERY =
      """
      SELECT count(*) FROM generate_series(1, 10000) a, generate_series(1, 10000) b,
        generate_series(1, 10000) c WHERE (a + b + c) % 7 = 3\
      """;

  protected InProcessCluster cluster;
  protected SqlClient client;

  @BeforeEach
  void openClient(InProcessCluster sharedCluster) throws SQLException {
    cluster = sharedCluster;
    client = new SqlClient(cluster.connect());
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  /** Opens another connection. {@code options} are URL parameters, each after an ampersand. */
  protected SqlClient connectWith(String options) throws SQLException {
    return new SqlClient(DriverManager.getConnection(cluster.getJdbcUrl() + options));
  }
}
