package dev.trivet.session;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Another session changes names, keys or rights while a user's transaction is open. In SQL, @ is a
 * prefix for the test.
 */
class ConcurrentDefinitionTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  private final String prefix = "definition" + TEST_COUNT.incrementAndGet() + "_";
  private SqlClient user;

  @BeforeEach
  void createObjects() throws SQLException {
    executeSql(
        client,
        """
        CREATE USER @user PASSWORD 'secret'; CREATE ROLE @group;
        CREATE SCHEMA @a; CREATE SCHEMA @b; GRANT ALL ON SCHEMA @a, @b TO @user;
        SET search_path = @a, @b; CREATE TABLE @b.secrets AS SELECT 7 AS id;
        CREATE VIEW @b.secret_view AS TABLE secrets; GRANT SELECT ON secrets, secret_view TO @user\
        """);
    user = connectWith(addPrefix("&user=@user&password=secret"));
    executeSql(
        user,
        """
        SET search_path = @missing, @a, @b;
        CREATE TABLE @a.orders AS SELECT 1 AS id, 5 AS price; CREATE TABLE @b.orders AS SELECT 2 AS id, 6 AS price;
        CREATE TABLE @b.archive (id int PRIMARY KEY NOT ENFORCED, price int); CREATE VIEW @b.order_view AS SELECT id FROM orders\
        """);
  }

  @AfterEach
  void dropObjects() throws SQLException {
    user.close();
    executeSql(
        client,
        "DROP SCHEMA IF EXISTS @missing, @a, @b, @old CASCADE; DROP OWNED BY @user, @group; DROP USER @user, @group");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TABLE orders | DROP TABLE @a.orders CASCADE | TRUNCATE orders
          TABLE orders | ALTER TABLE @a.orders RENAME TO old | DELETE FROM orders
          TABLE orders | ALTER SCHEMA @a RENAME TO @old | DROP TABLE orders
          TABLE orders | DROP SCHEMA @a CASCADE | UPDATE orders SET id = 0
          TABLE orders | REVOKE USAGE ON SCHEMA @a FROM @user | ALTER TABLE orders DROP price
          TABLE orders | DROP TABLE @a.orders CASCADE | ALTER TABLE orders ALTER id TYPE int USING 0
          TABLE order_view | DROP TABLE @a.orders CASCADE | TRUNCATE orders
          TABLE orders; SET search_path = @a, @b | DROP TABLE @a.orders CASCADE | TRUNCATE orders
          TABLE orders | CREATE SCHEMA @missing AUTHORIZATION @user; ALTER TABLE @b.orders SET SCHEMA @missing | TRUNCATE orders
          SELECT * FROM orders FOR SYSTEM_TIME AS OF now() | INSERT INTO orders VALUES (3) | TRUNCATE orders
          SELECT * FROM orders FOR SYSTEM_TIME AS OF now() | DROP TABLE orders CASCADE | TRUNCATE orders
          ALTER TABLE orders ADD copy int; UPDATE orders SET copy = price | INSERT INTO orders VALUES (3, 7) | ALTER TABLE orders RENAME price TO old
          DELETE FROM @b.orders | REVOKE USAGE ON SCHEMA @b FROM @user | SELECT 1
          INSERT INTO orders VALUES (3) | REVOKE USAGE ON SCHEMA @a FROM @user | SELECT 1
          CREATE TABLE copy AS TABLE secrets | REVOKE SELECT ON secrets FROM @user | SELECT 1
          CREATE TABLE copy AS TABLE secrets | REVOKE SELECT ON secrets FROM @user; DROP TABLE secrets CASCADE | SELECT 1
          CREATE TABLE copy AS TABLE secret_view | REVOKE SELECT ON secret_view FROM @user; DROP VIEW secret_view | SELECT 1
          INSERT INTO orders VALUES (3) | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          DELETE FROM orders | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          TABLE orders | ALTER TABLE orders DROP price | DROP TABLE orders CASCADE
          TABLE orders | ALTER TABLE orders RENAME price TO cost | ALTER TABLE orders RENAME TO old
          TABLE order_view | ALTER TABLE orders DROP price | TRUNCATE orders
          CREATE TABLE copy (LIKE orders) | ALTER TABLE orders DROP price | INSERT INTO copy TABLE orders; DROP TABLE orders CASCADE
          CREATE TABLE copy (LIKE orders) | ALTER TABLE orders ADD cost int | ALTER TABLE orders RENAME TO old
          CREATE TABLE copy (LIKE orders) | DROP TABLE orders CASCADE; CREATE TABLE @a.orders (price int); ALTER TABLE orders OWNER TO @user | INSERT INTO copy TABLE orders; DROP TABLE orders
          CREATE TEMP TABLE copy AS TABLE orders | ALTER TABLE orders ALTER price TYPE bigint USING price * 100 | DELETE FROM orders; INSERT INTO orders TABLE copy
          CREATE TEMP TABLE copy AS TABLE orders | ALTER TABLE orders DROP price, ADD tax int | MERGE INTO orders USING copy ON orders.id = copy.id WHEN MATCHED THEN UPDATE SET id = 2
          CREATE TEMP TABLE copy (LIKE orders); INSERT INTO copy VALUES (3, 7) | ALTER TABLE orders DROP price, ADD tax int | INSERT INTO orders TABLE copy
          CREATE TABLE copy (LIKE orders) | ALTER TABLE orders DROP price | INSERT INTO orders VALUES (3)
          DELETE FROM orders WHERE id = 2 | DROP TABLE orders CASCADE; CREATE TABLE @a.orders AS SELECT 2 AS id; ALTER TABLE orders OWNER TO @user | INSERT INTO orders VALUES (2)
          CREATE TABLE copy AS TABLE order_view | CREATE OR REPLACE VIEW @b.order_view AS SELECT id FROM orders WHERE false | CREATE OR REPLACE VIEW @b.order_view AS TABLE copy
          CREATE TABLE copy AS TABLE order_view | CREATE OR REPLACE VIEW @b.order_view AS SELECT id FROM orders WHERE false | DROP VIEW order_view
          GRANT SELECT ON orders TO @group; COMMIT; BEGIN; REVOKE SELECT ON orders FROM @group | ALTER TABLE orders RENAME TO old | SELECT 1
          GRANT SELECT ON orders TO @group; COMMIT; BEGIN; REVOKE SELECT ON orders FROM @group | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          GRANT SELECT ON orders TO @group; COMMIT; BEGIN; ALTER TABLE orders RENAME TO old | REVOKE SELECT ON orders FROM @group | SELECT 1
          GRANT SELECT ON order_view TO @group; COMMIT; BEGIN; ALTER VIEW order_view RENAME TO old | REVOKE SELECT ON order_view FROM @group | SELECT 1
          CREATE VIEW @a.joined AS SELECT 1 AS one FROM orders NATURAL JOIN archive; ALTER TABLE orders ADD tax int; ALTER TABLE archive ADD tax int; COMMIT; BEGIN; ALTER TABLE orders DROP tax | CREATE OR REPLACE VIEW @a.joined AS SELECT 1 AS one FROM orders NATURAL JOIN archive | SELECT 1
          CREATE TABLE stock (id int, amount int); CREATE VIEW joined AS SELECT id FROM orders NATURAL JOIN stock; COMMIT; BEGIN; ALTER TABLE orders RENAME price TO total | ALTER TABLE stock RENAME amount TO total | SELECT 1
          CREATE TABLE copy (LIKE orders) | ALTER TABLE orders DROP price, ADD tax int | INSERT INTO copy TABLE orders
          CREATE TABLE copy AS SELECT * FROM orders WHERE false | ALTER TABLE orders DROP price, ADD tax int | INSERT INTO copy TABLE orders
          CREATE VIEW whole AS TABLE orders; COMMIT; BEGIN; CREATE VIEW outer_view AS TABLE whole | ALTER TABLE orders ADD tax int; CREATE OR REPLACE VIEW whole AS TABLE orders | SELECT 1
          CREATE VIEW whole AS TABLE orders; COMMIT; BEGIN; CREATE OR REPLACE VIEW whole AS SELECT 1 AS id, 2 AS price | ALTER TABLE orders ADD tax int; CREATE OR REPLACE VIEW whole AS TABLE orders | SELECT 1
          CREATE TABLE copy (LIKE orders) | DROP TABLE orders CASCADE; CREATE TABLE @a.orders AS SELECT 5 AS price, 1 AS id; GRANT SELECT ON orders TO @user | INSERT INTO copy TABLE orders
          CREATE TABLE @b.copy (LIKE orders) | DROP TABLE @a.orders CASCADE | INSERT INTO copy TABLE orders
          CREATE TABLE @b.copy (LIKE @a.orders) | DROP SCHEMA @a CASCADE; CREATE SCHEMA @a AUTHORIZATION @user; CREATE TABLE @a.orders AS SELECT 5 AS price, 1 AS id; GRANT SELECT ON @a.orders TO @user | INSERT INTO copy TABLE @a.orders
          CREATE TABLE copy (LIKE archive) | CREATE TABLE @a.archive AS SELECT 5 AS price, 1 AS id; CREATE VIEW @a.whole AS TABLE @a.archive; GRANT SELECT ON whole TO @user | INSERT INTO copy TABLE whole
          CREATE VIEW @b.whole AS TABLE archive; COMMIT; BEGIN; CREATE TABLE copy AS TABLE whole | CREATE TABLE @a.archive AS SELECT 5 AS price, 1 AS id; CREATE VIEW @a.whole AS TABLE @a.archive; GRANT SELECT ON archive TO @user | INSERT INTO copy TABLE archive
          CREATE TEMP TABLE copy AS TABLE archive | CREATE TABLE @a.archive (price int, id int); GRANT INSERT ON archive TO @user | INSERT INTO archive TABLE copy
          CREATE TABLE copy (LIKE archive) | CREATE TABLE @a.archive AS SELECT 5 AS price, 1 AS id; CREATE VIEW @a.whole AS TABLE @a.archive; GRANT SELECT ON whole TO @user | CREATE VIEW own AS TABLE whole; INSERT INTO copy TABLE own
          SELECT price FROM orders | ALTER TABLE orders DROP price, ADD tax int | INSERT INTO archive TABLE orders
          TABLE @a.orders | ALTER TABLE @b.orders DROP price, ADD tax int; ALTER SCHEMA @a RENAME TO @old; ALTER SCHEMA @b RENAME TO @a | INSERT INTO archive TABLE @a.orders
          TABLE @a.orders | DROP SCHEMA @a CASCADE; CREATE SCHEMA @a AUTHORIZATION @user; CREATE TABLE @a.orders AS SELECT 5 AS price, 1 AS id; GRANT SELECT ON @a.orders TO @user | INSERT INTO archive TABLE @a.orders
          TABLE secrets | CREATE TABLE @a.secrets AS SELECT 5 AS price, 1 AS id; GRANT SELECT ON secrets TO @user | INSERT INTO archive TABLE secrets
          TABLE orders | ALTER TABLE @b.orders DROP price, ADD tax int; REVOKE USAGE ON SCHEMA @a FROM @user | INSERT INTO archive TABLE orders
          SELECT price FROM orders | ALTER TABLE orders DROP price, ADD tax int | CREATE TEMP TABLE copy AS TABLE orders; INSERT INTO archive TABLE copy
          SELECT price FROM orders | ALTER TABLE orders DROP price, ADD tax int | CREATE VIEW own AS TABLE orders; INSERT INTO archive TABLE own
          SELECT price FROM orders | ALTER TABLE orders DROP price, ADD tax int | MERGE INTO archive USING orders o(p, q) ON false WHEN NOT MATCHED THEN INSERT VALUES (p, q)
          SELECT price FROM orders | ALTER TABLE orders DROP price, ADD tax int | UPDATE @b.orders SET price = q FROM @a.orders o(p, q)
          SELECT price FROM orders | ALTER TABLE orders DROP price, ADD tax int | DELETE FROM @b.orders WHERE EXISTS (SELECT FROM @a.orders o(p, q) WHERE q IS NULL)
          TABLE orders | DROP TABLE orders CASCADE; CREATE TABLE @a.orders AS SELECT 5 AS price, 1 AS id; GRANT SELECT ON orders TO @user | INSERT INTO archive TABLE orders
          SELECT max(id) FROM orders | DROP TABLE orders CASCADE; CREATE TABLE @a.orders AS SELECT 2 AS id, 5 AS price; ALTER TABLE orders OWNER TO @user | INSERT INTO orders VALUES (2)
          TRUNCATE orders | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          DROP TABLE orders CASCADE | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          ALTER TABLE orders DROP price | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          ALTER TABLE orders ALTER price TYPE bigint USING price * 100 | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          ALTER TABLE orders ALTER price SET DEFAULT 1 | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          ALTER TABLE archive SET SCHEMA @a | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          CREATE TABLE @a.copy AS SELECT 1 AS id | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          CREATE VIEW @a.constant AS SELECT 1 | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          CREATE OR REPLACE VIEW @b.order_view AS SELECT 1 AS id | ALTER SCHEMA @b RENAME TO @old | SELECT 1
          DROP VIEW order_view | ALTER SCHEMA @b RENAME TO @old | SELECT 1
          DROP TABLE @b.orders; COMMIT; BEGIN; UNDROP TABLE @b.orders | ALTER SCHEMA @b RENAME TO @old | SELECT 1
          CREATE MATERIALIZED VIEW @a.stored AS TABLE archive; COMMIT; INSERT INTO archive VALUES (1); COMMIT; BEGIN; REFRESH MATERIALIZED VIEW stored | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          CREATE TEMP TABLE copy AS TABLE secrets | REVOKE SELECT ON secrets FROM @user | SELECT 1
          CREATE VIEW own AS TABLE secrets; INSERT INTO archive TABLE own | REVOKE SELECT ON secrets FROM @user | SELECT 1
          DROP TABLE @b.orders; COMMIT; BEGIN; UNDROP TABLE @b.orders; INSERT INTO @b.orders VALUES (9, 9) | UNDROP TABLE @b.orders; ALTER TABLE @b.orders DROP id; DROP TABLE @b.orders | SELECT 1
          DROP TABLE @b.orders; COMMIT; BEGIN; UNDROP TABLE @b.orders; TRUNCATE @b.orders | UNDROP TABLE @b.orders; INSERT INTO @b.orders VALUES (3); DROP TABLE @b.orders | SELECT 1
          ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES archive | DROP TABLE archive | SELECT 1
          CREATE TABLE stock (id int REFERENCES archive) | ALTER TABLE archive DROP CONSTRAINT archive_pkey | SELECT 1
          DROP TABLE archive | ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES archive | SELECT 1
          ALTER TABLE archive DROP CONSTRAINT archive_pkey | CREATE TABLE stock (id int REFERENCES archive) | SELECT 1
          ALTER TABLE archive DROP id | CREATE TABLE stock (id int REFERENCES archive) | SELECT 1
          ALTER TABLE archive ALTER id TYPE text | CREATE TABLE stock (id int REFERENCES archive) | SELECT 1
          """)
  void refusesCommitThatReliesOnAChangedFact(String firstSql, String concurrentSql, String lastSql)
      throws SQLException {
    executeSql(user, "BEGIN; " + firstSql);
    executeSql(client, concurrentSql);
    user.assertError(addPrefix(lastSql + "; COMMIT"), "40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TABLE orders; DROP TABLE orders CASCADE | INSERT INTO archive VALUES (3) | TRUNCATE orders
          TABLE orders; SET search_path = @b | DROP TABLE @a.orders CASCADE | TRUNCATE orders
          TABLE @a.orders | DROP TABLE @a.orders CASCADE | TRUNCATE @b.orders
          TABLE orders | DROP TABLE @a.orders CASCADE | INSERT INTO archive TABLE orders
          TABLE secrets | REVOKE SELECT ON secrets FROM @user | TRUNCATE orders
          TABLE orders | ALTER TABLE orders ADD tax int | INSERT INTO archive SELECT id, price FROM orders
          TABLE orders | ALTER TABLE orders DROP price | CREATE TABLE copy AS TABLE orders
          TABLE orders | ALTER TABLE orders DROP price | TABLE orders; INSERT INTO archive VALUES (3)
          TABLE order_view | ALTER TABLE orders DROP price | INSERT INTO archive TABLE order_view
          CREATE MATERIALIZED VIEW stored AS SELECT id FROM orders; COMMIT; BEGIN; TABLE orders | INSERT INTO orders VALUES (3); ALTER TABLE orders DROP price | REFRESH MATERIALIZED VIEW stored
          ALTER TABLE @b.orders RENAME price TO tax; COMMIT; BEGIN; TABLE orders; DROP TABLE orders CASCADE | INSERT INTO archive VALUES (3) | INSERT INTO archive TABLE orders
          TABLE secrets | CREATE TABLE @a.secrets AS SELECT 1 AS id; GRANT SELECT ON secrets TO @user | INSERT INTO archive TABLE secrets
          TABLE orders | ALTER TABLE orders DROP price | CREATE TABLE copy AS TABLE orders; UPDATE @b.orders SET price = 0
          TABLE orders; ALTER TABLE orders DROP price | INSERT INTO archive VALUES (3) | INSERT INTO archive TABLE orders
          CREATE TABLE copy (LIKE orders) | INSERT INTO orders VALUES (3) | INSERT INTO copy TABLE orders; DROP TABLE orders CASCADE
          CREATE TABLE copy (LIKE orders) | ALTER TABLE orders DROP price | INSERT INTO archive VALUES (3)
          REVOKE SELECT ON ALL TABLES IN SCHEMA @a FROM @group | ALTER TABLE orders RENAME TO old | SELECT 1
          GRANT SELECT ON orders TO @group; COMMIT; BEGIN; REVOKE SELECT ON orders FROM @group | ALTER TABLE orders ADD tax int | SELECT 1
          ALTER TABLE orders RENAME TO old | GRANT SELECT ON orders TO @group; REVOKE SELECT ON secrets FROM @user | SELECT 1
          TABLE orders | ALTER TABLE orders ADD tax int | CREATE TABLE copy AS TABLE orders
          CREATE TABLE copy (LIKE orders); INSERT INTO copy TABLE orders | ALTER TABLE orders DROP price | SELECT 1
          TABLE order_view | ALTER TABLE orders ADD tax int | CREATE VIEW outer_view AS TABLE order_view
          TABLE order_view | ALTER TABLE orders ADD tax int | DROP VIEW order_view
          CREATE TABLE copy AS TABLE order_view | ALTER TABLE orders ADD tax int | INSERT INTO copy TABLE order_view
          CREATE TABLE copy (LIKE orders) | ALTER TABLE orders DROP price | INSERT INTO copy TABLE archive
          CREATE TABLE @b.copy (LIKE orders) | DROP TABLE orders CASCADE; CREATE TABLE @a.orders AS SELECT 2 AS id, 5 AS price; ALTER TABLE orders OWNER TO @user | INSERT INTO copy TABLE orders
          CREATE TABLE copy (LIKE archive); TABLE orders | ALTER TABLE orders DROP price | TABLE orders
          GRANT SELECT ON order_view TO @group; COMMIT; BEGIN; REVOKE SELECT ON order_view FROM @group | ALTER TABLE orders ADD tax int | SELECT 1
          GRANT SELECT ON orders TO @group; COMMIT; BEGIN; ALTER TABLE orders RENAME TO old | GRANT SELECT ON orders TO @group WITH GRANT OPTION | SELECT 1
          ALTER TABLE orders ADD cost int; CREATE TABLE copy (LIKE orders); CREATE TABLE second (LIKE copy) | INSERT INTO archive VALUES (3) | DROP TABLE orders, copy CASCADE
          DROP TABLE @b.orders; COMMIT; BEGIN; UNDROP TABLE @b.orders | TRUNCATE orders | DELETE FROM @b.orders
          CREATE TABLE copy AS TABLE secret_view | DROP VIEW secret_view | SELECT 1
          CREATE TABLE copy AS TABLE secrets | REVOKE SELECT ON secret_view FROM @user; DROP TABLE secrets CASCADE | SELECT 1
          TABLE orders | ALTER SCHEMA @a RENAME TO @old | SELECT 1
          ALTER TABLE orders RENAME TO old | DROP VIEW order_view | SELECT 1
          DROP TABLE orders CASCADE | DROP VIEW order_view | SELECT 1
          DROP TABLE orders CASCADE | ALTER VIEW order_view RENAME TO old | SELECT 1
          DROP TABLE archive CASCADE | CREATE TABLE stock (id int REFERENCES archive) | SELECT 1
          """)
  void commitsBesideAnIndependentChange(String firstSql, String concurrentSql, String lastSql)
      throws SQLException {
    executeSql(user, "BEGIN; " + firstSql);
    executeSql(client, concurrentSql);
    executeSql(user, lastSql + "; INSERT INTO @b.orders VALUES (9); COMMIT");
    client.assertRows(addPrefix("SELECT max(id) FROM @b.orders"), "9");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE orders ADD tax int | ALTER TABLE archive ADD tax int
          ALTER TABLE orders ADD tax int | ALTER TABLE archive RENAME TO old
          ALTER TABLE archive RENAME TO old | ALTER TABLE orders ADD tax int
          ALTER TABLE orders DROP note | ALTER TABLE archive DROP note, ADD tax int
          """)
  void altersTwoTablesOfOneViewConcurrently(String firstSql, String concurrentSql)
      throws SQLException {
    executeSql(
        user,
        """
        INSERT INTO archive VALUES (1, 5); CREATE VIEW joined AS SELECT * FROM orders NATURAL JOIN archive;
        CREATE MATERIALIZED VIEW stored AS SELECT * FROM orders NATURAL JOIN archive\
        """);
    if (firstSql.contains("note")) {
      executeSql(user, "ALTER TABLE orders ADD note text; ALTER TABLE archive ADD note text");
    }
    executeSql(user, "BEGIN; " + firstSql);
    executeSql(client, concurrentSql);
    executeSql(user, "COMMIT; REFRESH MATERIALIZED VIEW stored");
    user.assertRows("TABLE joined UNION ALL TABLE stored", "1|5", "1|5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER VIEW order_view OWNER TO CURRENT_USER | CREATE OR REPLACE VIEW @b.order_view AS TABLE secrets | SELECT 1
          REASSIGN OWNED BY @user TO CURRENT_USER | CREATE OR REPLACE VIEW @b.order_view AS TABLE secrets | SELECT 1
          TABLE order_view | CREATE OR REPLACE VIEW @b.order_view AS TABLE secrets | ALTER VIEW order_view OWNER TO CURRENT_USER
          GRANT SELECT ON orders TO @group; COMMIT; BEGIN; DROP OWNED BY @group | ALTER TABLE orders RENAME TO old | SELECT 1
          GRANT SELECT ON orders TO @group; COMMIT; BEGIN; ALTER SCHEMA @a RENAME TO @old | REVOKE SELECT ON orders FROM @group | SELECT 1
          """)
  void refusesAdministrationThatMissesAChangeOfTheUser(
      String firstSql, String concurrentSql, String lastSql) throws SQLException {
    executeSql(client, "BEGIN; " + firstSql);
    executeSql(user, concurrentSql);
    client.assertError(addPrefix(lastSql + "; COMMIT"), "40001");
    client.execute("ROLLBACK");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM @group | CREATE TABLE pay (amount int)
          ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM @group | CREATE VIEW pay AS SELECT 1
          ALTER DEFAULT PRIVILEGES REVOKE USAGE ON SCHEMAS FROM @group | CREATE SCHEMA @old
          GRANT SELECT ON @a.orders TO @group | DROP OWNED BY @group
          CREATE TABLE @a.pay (amount int); ALTER TABLE @a.pay OWNER TO @group | DROP OWNED BY @group
          ALTER TABLE @a.orders OWNER TO @group | REASSIGN OWNED BY @group TO CURRENT_USER
          CREATE TABLE @a.pay (amount int) | REVOKE SELECT ON ALL TABLES IN SCHEMA @a FROM @group
          """)
  void refusesChangeOfAccessFromAnOutdatedSnapshot(String concurrentSql, String lastSql)
      throws SQLException {
    executeSql(
        client,
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO @group; ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO @group");
    executeSql(client, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE secrets");
    try (SqlClient other = connectWith("")) {
      executeSql(other, concurrentSql);
    }
    client.assertError(addPrefix(lastSql + "; COMMIT"), "40001");
    client.execute("ROLLBACK");
  }

  @Test
  void refusesCopyThroughAViewOfAReplacedSchema() throws SQLException {
    executeSql(user, "BEGIN; CREATE TABLE @b.copy (LIKE @a.orders)");
    executeSql(
        client,
        """
        ALTER SCHEMA @a RENAME TO @old; CREATE SCHEMA @a AUTHORIZATION @user;
        CREATE TABLE @a.orders AS SELECT 5 AS price, 1 AS id; CREATE VIEW @a.whole AS TABLE @a.orders;
        GRANT SELECT ON @a.whole TO @user\
        """);
    user.assertError(addPrefix("INSERT INTO copy TABLE @a.whole; COMMIT"), "40001");
  }

  @Test
  void readsAReplacedTableAfterAnUnrelatedCreation() throws SQLException {
    executeSql(user, "BEGIN; CREATE TEMP TABLE copy AS TABLE archive; TABLE orders");
    executeSql(client, "DROP TABLE @a.orders CASCADE");
    user.assertRows("TABLE orders", "2|6");
    user.execute("ROLLBACK");
  }

  /** The larger count exceeds the states that a transaction retains. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void refusesCopyAfterTheSourceRegainsItsFirstColumns(int changeCount) throws SQLException {
    executeSql(user, "BEGIN; TABLE orders");
    for (int index = 0; index < changeCount; index++) {
      executeSql(
          client,
          index % 2 == 0 ? "ALTER TABLE orders ADD tax int" : "ALTER TABLE orders DROP tax");
      executeSql(user, "TABLE orders");
    }
    executeSql(client, "ALTER TABLE orders DROP IF EXISTS tax, DROP price, ADD tax int");
    executeSql(user, "CREATE TABLE copy (LIKE orders)");
    executeSql(client, "ALTER TABLE orders RENAME tax TO price");
    user.assertError("INSERT INTO copy TABLE orders; COMMIT", "40001");
  }

  @Test
  void loadsAnUnchangedTableAfterManyDropsOfCopiedTables() throws SQLException {
    copyAndDropTables(20);
    executeSql(user, "COMMIT");
    user.assertRows("SELECT count(*) FROM archive", "20");
  }

  @Test
  void refusesCopyOfColumnsThatOnlyAMergedStateHad() throws SQLException {
    copyAndDropTables(20);
    executeSql(client, "ALTER TABLE orders RENAME price TO tax");
    executeSql(user, "CREATE TABLE copy (LIKE @b.orders)");
    executeSql(client, "ALTER TABLE orders RENAME tax TO price; ALTER TABLE @b.orders DROP price");
    user.assertError("INSERT INTO copy TABLE orders; COMMIT", "40001");
  }

  /** Leaves the user's transaction open. */
  private void copyAndDropTables(int tableCount) throws SQLException {
    for (int index = 0; index < tableCount; index++) {
      executeSql(user, "CREATE TABLE stage%d AS SELECT 1 AS id".formatted(index));
    }
    executeSql(user, "BEGIN");
    for (int index = 0; index < tableCount; index++) {
      executeSql(user, "CREATE TABLE copy%d AS TABLE stage%d".formatted(index, index));
      executeSql(client, "DROP TABLE stage" + index);
      executeSql(user, "INSERT INTO archive TABLE copy" + index);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 AS id, 5 AS price | id, price | true
          1 AS id, 5.5 AS price | id, price | false
          1 AS id, 5 AS price | id, price + 0.5 AS price | false
          1 AS id, 5 AS price | price, id | false
          """)
  void comparesTheColumnsOfRebuiltViews(String tableColumns, String viewColumns, boolean commits)
      throws SQLException {
    String buildSql =
        """
        CREATE TABLE source AS SELECT %s; CREATE VIEW inner_view AS SELECT %s FROM source;
        CREATE VIEW outer_view AS TABLE inner_view; GRANT SELECT ON outer_view TO @user\
        """;
    executeSql(client, buildSql.formatted("1 AS id, 5 AS price", "id, price"));
    executeSql(user, "BEGIN; CREATE TABLE copy AS TABLE outer_view");
    executeSql(
        client, "DROP TABLE source CASCADE; " + buildSql.formatted(tableColumns, viewColumns));
    String copySql = "INSERT INTO copy TABLE outer_view; COMMIT";
    if (commits) {
      executeSql(user, copySql);
      user.assertRows("TABLE copy", "1|5", "1|5");
    } else {
      user.assertError(copySql, "40001");
    }
  }

  @Test
  void refusesCopyAfterAGrantRedirectsTheSourceName() throws SQLException {
    executeSql(
        client, "ALTER TABLE orders DROP price, ADD tax int; REVOKE USAGE ON SCHEMA @a FROM @user");
    executeSql(user, "BEGIN; CREATE TABLE copy (LIKE orders)");
    executeSql(client, "GRANT USAGE ON SCHEMA @a TO @user");
    user.assertError("INSERT INTO copy TABLE orders; COMMIT", "40001");
  }

  @Test
  void refusesSchemaRenameAfterAConcurrentLoad() throws SQLException {
    executeSql(client, "BEGIN; CREATE TABLE @b.copy AS TABLE @a.orders");
    executeSql(user, "INSERT INTO @a.orders VALUES (3)");
    client.assertError(addPrefix("ALTER SCHEMA @a RENAME TO @old; COMMIT"), "40001", "rows");
    client.execute("ROLLBACK");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DROP TABLE @a.orders CASCADE | ALTER SCHEMA @a RENAME TO @old
          DROP TABLE @a.orders CASCADE | DROP SCHEMA @a CASCADE
          DROP TABLE @b.orders; ALTER TABLE @a.orders SET SCHEMA @b | ALTER SCHEMA @a RENAME TO @old
          """)
  void refusesSchemaSwapAfterAConcurrentTableDrop(String concurrentSql, String lastSql)
      throws SQLException {
    executeSql(client, "BEGIN; CREATE TABLE @b.copy AS TABLE @a.orders");
    executeSql(user, concurrentSql);
    client.assertError(addPrefix(lastSql + "; COMMIT"), "40001", "orders");
    client.execute("ROLLBACK");
  }

  @Test
  void refusesSchemaSwapAfterAConcurrentSchemaDrop() throws SQLException {
    executeSql(client, "ALTER SCHEMA @a OWNER TO @user");
    executeSql(client, "BEGIN; CREATE TABLE @b.copy AS TABLE @a.orders");
    executeSql(user, "DROP SCHEMA @a CASCADE");
    client.assertError(addPrefix("ALTER SCHEMA @b RENAME TO @a; COMMIT"), "40001", addPrefix("@a"));
    client.execute("ROLLBACK");
  }

  @Test
  void dropsSchemaAfterItsOwnTableDrop() throws SQLException {
    executeSql(client, "BEGIN; TABLE @a.orders; TABLE @b.archive; DROP TABLE @a.orders CASCADE");
    executeSql(user, "DROP TABLE @b.archive");
    executeSql(client, "ALTER SCHEMA @a RENAME TO @old; DROP SCHEMA @old; COMMIT");
  }

  @Test
  void refusesSchemaRenameAfterAConcurrentColumnDrop() throws SQLException {
    executeSql(client, "BEGIN; CREATE TABLE @b.copy AS TABLE @a.orders");
    executeSql(user, "ALTER TABLE @a.orders DROP price");
    client.assertError(addPrefix("ALTER SCHEMA @a RENAME TO @old; COMMIT"), "40001", "altered");
    client.execute("ROLLBACK");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE @a.stage (id int) | INSERT INTO @a.stage VALUES (2)
          SELECT 1 | CREATE TABLE @a.stage AS SELECT 2 AS id
          """)
  void refusesTruncationAfterAQueryOfADroppedTableOfItsName(String setupSql, String concurrentSql)
      throws SQLException {
    executeSql(user, "CREATE TABLE @a.stage AS SELECT 1 AS id");
    String pastTime = client.selectRows("SELECT now()").getFirst();
    executeSql(user, "DROP TABLE @a.stage; " + setupSql);
    executeSql(client, "BEGIN");
    client.assertRows("SELECT * FROM stage FOR SYSTEM_TIME AS OF '%s'".formatted(pastTime), "1");
    executeSql(user, concurrentSql);
    client.assertError("TRUNCATE stage; COMMIT", "40001");
    client.execute("ROLLBACK");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DROP TABLE @b.stage | @a
          DROP TABLE @b.stage | @old
          DROP SCHEMA @b CASCADE; CREATE SCHEMA @b | @b
          """)
  void refusesTruncationOfANewTableInAnotherSchemaOfThePath(String dropSql, String schemaName)
      throws SQLException {
    executeSql(client, "CREATE SCHEMA @old; SET search_path = @a, @b, @old");
    executeSql(client, "CREATE TABLE @b.stage AS SELECT 1 AS id");
    String pastTime = client.selectRows("SELECT now()").getFirst();
    executeSql(client, dropSql);
    executeSql(client, "BEGIN");
    client.assertRows("SELECT * FROM stage FOR SYSTEM_TIME AS OF '%s'".formatted(pastTime), "1");
    try (SqlClient other = connectWith("")) {
      executeSql(other, "CREATE TABLE %s.stage AS SELECT 2 AS id".formatted(schemaName));
    }
    client.assertError("TRUNCATE stage; COMMIT", "40001");
    client.execute("ROLLBACK");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          secrets | REVOKE @group FROM @user
          secrets | ALTER USER @user NOINHERIT
          secret_view | REVOKE @group FROM @user
          """)
  void refusesCopyAfterTheLossOfAMembershipAndADrop(String sourceName, String revocationSql)
      throws SQLException {
    executeSql(
        client,
        "REVOKE SELECT ON secrets, secret_view FROM @user; GRANT SELECT ON secrets, secret_view TO @group; GRANT @group TO @user");
    executeSql(user, "BEGIN; CREATE TABLE copy AS TABLE " + sourceName);
    executeSql(client, revocationSql + "; DROP TABLE secrets CASCADE");
    user.assertError("COMMIT", "40001");
  }

  @Test
  void refusesDropOwnedAfterTheRoleBecameTheOwner() throws SQLException {
    executeSql(client, "GRANT SELECT ON secrets TO @group");
    executeSql(client, "BEGIN; DROP OWNED BY @group");
    try (SqlClient other = connectWith("")) {
      executeSql(other, "ALTER TABLE @b.secrets OWNER TO @group");
    }
    client.assertError("COMMIT", "40001", "owner");
  }

  /** Bug 3820. */
  @Test
  void refusesALoadAfterAShiftOfAnAppendedColumn() throws SQLException {
    executeSql(user, "CREATE TABLE wide (id int, price int, tax int)");
    executeSql(user, "BEGIN; TABLE orders");
    executeSql(client, "ALTER TABLE orders ADD tax int");
    executeSql(user, "INSERT INTO wide TABLE orders");
    executeSql(client, "ALTER TABLE orders DROP tax, ADD cost int");
    user.assertError("INSERT INTO wide TABLE orders", "40001");
  }

  @Test
  void readOnlyUserChangesNoRoleAfterSetRole() throws SQLException {
    executeSql(client, "ALTER USER @user READ ONLY; GRANT @group TO @user");
    executeSql(user, "ALTER USER @user PASSWORD 'second'; SET ROLE @group");
    user.assertError(addPrefix("ALTER ROLE @group PASSWORD 'third'"), "42501", "read-only");
    user.assertError(addPrefix("ALTER ROLE @group SET search_path = @b"), "42501", "read-only");
    executeSql(client, "ALTER ROLE @group SUPERUSER");
    user.assertError(addPrefix("ALTER USER @user READ WRITE"), "42501", "read-only");
    user.assertError(addPrefix("CREATE USER @writer PASSWORD 'x' SUPERUSER"), "42501", "read-only");
  }

  private void executeSql(SqlClient session, String sql) throws SQLException {
    session.execute(addPrefix(sql));
  }

  private String addPrefix(String text) {
    return text.replace("@", prefix);
  }
}
