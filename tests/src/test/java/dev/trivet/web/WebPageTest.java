package dev.trivet.web;

import static dev.trivet.pgwire.SqlClientTestBase.ENDLESS_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.FreePorts;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile;
import dev.trivet.io.Futures;
import dev.trivet.loader.SqlUrl;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clicks and keys on the page of coordinator-0. Screenshots are saved in target/screenshots. */
@Tag("external")
class WebPageTest {
  private static final String HEADER = "//header";
  private static final String PANEL = "//*[@id='detail']";
  private static final String HISTORY = "//*[@id='history']";
  private static final String CANCEL_BUTTON = PANEL + "/button";
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static Browser browser;

  private final List<SqlClient> clients = new ArrayList<>();

  @BeforeAll
  static void startClusterAndBrowser() throws IOException {
    int basePort = FreePorts.findBasePort();
    cluster = LocalCluster.start(directory.resolve("cluster"), Profile.DEFAULT, basePort, null);
    browser = new Browser(directory.resolve("browser"), basePort + 50);
  }

  @AfterAll
  static void stopClusterAndBrowser() {
    try (LocalCluster _ = cluster;
        Browser _ = browser) {
      cluster.stop();
    }
  }

  @BeforeEach
  void openWidePage() {
    cluster.awaitReady();
    openPage(1400);
  }

  @AfterEach
  void saveScreenshotAndDisconnect(TestInfo test) throws IOException, SQLException {
    browser.saveScreenshot(
        Path.of("target", "screenshots", test.getTestMethod().orElseThrow().getName() + ".png"));
    for (SqlClient client : clients) {
      client.connection().abort(Runnable::run);
    }
  }

  @Test
  void cancelButtonEndsOnlyTheChosenQuery() throws SQLException {
    CompletableFuture<?> chosen = startEndlessQuery(0, "chosen", "57014");
    assertThat(browser.getText(CANCEL_BUTTON)).isEmpty();
    selectQuery("chosen");
    browser.movePointer(CANCEL_BUTTON);
    CompletableFuture<?> newer = startEndlessQuery(1, "newer", "08006");
    browser.pressButton();
    waitForRefresh("chosen");
    browser.releaseButton();
    Futures.await(chosen, REPLY_TIMEOUT);
    browser.waitForText(PANEL, "canceled");
    assertThat(newer).isNotDone();
  }

  @Test
  void focusSurvivesRefreshesAndKeysCancelTheQuery() throws SQLException {
    CompletableFuture<?> focused = startEndlessQuery(0, "focused", "57014");
    browser.typeKey(Browser.TAB); // The link to the history.
    browser.typeKey(Browser.TAB);
    CompletableFuture<?> inserted = startEndlessQuery(0, "inserted", "08006");
    waitForRefresh("focused");
    browser.typeKey(Browser.ENTER);
    browser.waitForText(PANEL, "'focused'");
    browser.typeKey(Browser.ARROW_RIGHT);
    waitForRefresh("focused");
    browser.typeKey(Browser.ENTER);
    Futures.await(focused, REPLY_TIMEOUT);
    assertThat(inserted).isNotDone();
  }

  @Test
  void clickSurvivesARefreshThatMovesTheRow() throws SQLException {
    var _ = startEndlessQuery(0, "pressed", "08006");
    browser.movePointer(getRowPath("pressed") + "//a");
    browser.pressButton();
    var _ = startEndlessQuery(0, "above", "08006");
    browser.releaseButton();
    waitForRefresh("pressed");
    assertThat(browser.getText(PANEL)).contains("'pressed'");
  }

  @Test
  void namesASlowLinkAsTheBottleneck() throws SQLException {
    SqlClient client = connectTo(0);
    client.execute(
        "CREATE TABLE notes AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, 100000) i");
    // Otherwise the query would restart without the degraded worker.
    client.execute("SET trivet.node_shares = uniform");
    cluster.setRates("worker-1", null, 100_000L);
    try {
      client.execute("SELECT 'slowed', count(*) FROM notes a JOIN notes b ON a.note = b.note");
    } finally {
      cluster.setRates("worker-1", null, 0L);
    }
    browser.waitForText(getRowPath("slowed"), "finished");
    selectQuery("slowed");
    browser.waitForText(PANEL, "Segment 1");
    assertThat(browser.getText(PANEL))
        .contains("Bottleneck: network on worker-1")
        .containsPattern("Costliest operator: (Repartition|Broadcast)")
        .containsPattern("network\\s+[\\d.]+ s\\s+[1-9][\\d.]+ s on worker-1")
        .containsPattern("disk\\s+[\\d.]+ s\\s+[\\d.]+ s on worker")
        .containsPattern("CPU\\s+[\\d.]+ s\\s+[\\d.]+ s on worker")
        .containsPattern("Planning [\\d.]+ s, queued [\\d.]+ s, execution [1-9]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1280, 1440})
  void showsTheProfileOfARunningAndThenCanceledQuery(int windowWidth)
      throws SQLException, IOException {
    openPage(windowWidth);
    String label = "profiled" + windowWidth;
    SqlClient client = connectTo(1);
    client.execute(
        "CREATE TABLE %s AS SELECT i AS id FROM generate_series(1, 100000) i".formatted(label));
    String sql =
        "SELECT '%1$s', max(md5((a.id + b.id)::text)) FROM %1$s a, %1$s b".formatted(label);
    CompletableFuture<?> failure =
        CompletableFuture.runAsync(
            () -> client.assertError(sql, "57014"), Thread::startVirtualThread);
    selectQuery(label);
    browser.waitForText(PANEL, "(?s)running, .* \\d% done.*Costliest operator: Project md5");
    browser.clickElement(CANCEL_BUTTON);
    Futures.await(failure, REPLY_TIMEOUT);
    browser.waitForText(PANEL, "canceled");
    browser.saveScreenshot(Path.of("target", "screenshots", label + ".png"));
    assertThat(browser.getText("//tr[@class='costliest']")).containsPattern("Project md5.*10.0G");
    assertThat(browser.getText(PANEL)).contains("Not finished.");
    String isUnclipped =
        "element.scrollWidth <= element.clientWidth && element.scrollHeight <= element.clientHeight";
    for (String path :
        List.of("//*[@id='operators']", getRowPath(label), getRowPath(label) + "//a")) {
      assertThat(browser.evaluateExpression(path, isUnclipped).asBoolean()).as(path).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1280, 1440})
  void searchesAndSortsTheHistory(int windowWidth) throws SQLException, IOException {
    String table = "searched" + windowWidth;
    SqlClient client = connectTo(1);
    client.execute(
        "CREATE TABLE %s AS SELECT i AS id FROM generate_series(1, 100000) i".formatted(table));
    client.execute("SET statement_timeout = '3s'");
    client.assertError(
        "SELECT max(md5((a.id + b.id)::text)) FROM %1$s a, %1$s b".formatted(table), "57014");
    client.execute("RESET statement_timeout");
    client.execute("SELECT '<img src=x>' FROM %s LIMIT 7".formatted(table));
    openPage(windowWidth);

    browser.clickElement(HEADER + "//a");
    browser.waitForText(HISTORY, "Statements 1 to");
    submitSearch("text", table.toUpperCase(Locale.ROOT));
    browser.waitForText(HISTORY, "(?s)<img src=x>.*md5.*CREATE TABLE.*Statements 1 to 3$");
    browser.clickElement(HISTORY + "//a[.='Rows']");
    browser.waitForText(HISTORY, "(?s)CREATE TABLE.*<img src=x>.*md5.*Statements 1 to 3$");
    browser.clickElement(HISTORY + "//a[.='Rows']");
    browser.waitForText(HISTORY, "(?s)md5.*<img src=x>.*CREATE TABLE.*Statements 1 to 3$");
    browser.clickElement(HISTORY + "//button");
    browser.waitForText(HISTORY, "(?s)on coordinator-1.*statement timeout.*Scan " + table);

    browser.saveScreenshot(Path.of("target", "screenshots", table + ".png"));
    String clippedTexts =
        """
        [element, ...element.querySelectorAll("th, td, span")]
          .filter(part => part.scrollWidth > part.clientWidth || part.scrollHeight > part.clientHeight)
          .map(part => part.innerText).join()
        """;
    assertThat(browser.evaluateExpression(HISTORY, clippedTexts).asString()).isEmpty();
    submitSearch("user", "nobody");
    browser.waitForText(HISTORY, "No statement matches");
  }

  @Test
  void cpuUtilizationSurvivesAChangeOfTheCoreCount() {
    String caption =
        """
        import("/workers.js").then(({ showWorkers }) => {
          const link = { busySeconds: 0 };
          for (const [timeMillis, cpuSeconds, coreCount] of [[0, 600, 1.9], [1000, 601.8, 2]]) {
            showWorkers([{ nodeId: "w", up: true, timeMillis, coreCount, counters: { cpuSeconds, disks: [], sent: link, received: link } }]);
          }
          return element.lastElementChild.textContent;
        })
        """;
    assertThat(browser.evaluateExpression("//*[@id='heat-maps']", caption).asString())
        .contains("CPU", "median 90%");
  }

  @ParameterizedTest
  @CsvSource({"9, a wait for CPU", "1, unknown"})
  void resourceThatWasMostlyIdleIsNoBottleneck(int otherCpuSeconds, String expected) {
    String text =
        """
        import("/queries.js").then(({ renderDetail }) => renderDetail({
          status: { id: 1, state: "finished", elapsedSeconds: 10, text: "" },
          phaseSeconds: { RUNNING: 10 },
          otherCpuSeconds: %d,
          usages: [{ resource: "NETWORK", busiestNodeId: "w", busiestSeconds: 0.15, medianSeconds: 0.1 }],
        }).map((part) => part.textContent).join())
        """
            .formatted(otherCpuSeconds);
    assertThat(browser.evaluateExpression(PANEL, text).asString())
        .contains("Bottleneck: " + expected);
  }

  @Test
  void historySaysThatItsSearchHasNoAnswerYet() throws SQLException {
    connectTo(0).execute("SELECT 'listed'");
    browser.clickElement(HEADER + "//a");
    browser.waitForText(HISTORY, "Statements 1 to");
    browser.evaluateExpression(HISTORY, "void (window.fetch = () => new Promise(() => {}))");
    browser.clickElement(HISTORY + "//button");
    browser.waitForText(HISTORY, "The search has no answer yet");
  }

  @Test
  void rendersPlanTreeAndEscapedSql() throws SQLException {
    SqlClient client = connectTo(0);
    client.execute("CREATE TABLE drawn AS SELECT i AS a, i AS b FROM generate_series(1, 100) i");
    client.execute("SET trivet.strategy = materialize_all");
    client.execute(
        "SELECT '<img src=x>' FROM drawn x JOIN drawn y ON x.a = y.b JOIN drawn z ON y.a = z.b");
    browser.waitForText(getRowPath("<img src=x>"), "finished");
    selectQuery("<img src=x>");
    browser.waitForText(PANEL, "Measured: fragment");
    assertThat(browser.evaluateExpression("//body", "element.innerHTML").asString())
        .contains("3 of 3 workers up", "title=\"worker-2: ", "&lt;img src=x&gt;")
        .contains("boundary result", "boundary disk")
        .doesNotContain("<img");
  }

  @Test
  void showsLocalQueryAsFinishedAndSyntaxErrorAsFailed() throws SQLException {
    SqlClient client = connectTo(0);
    client.assertError("SELEC 'misspelled'", "42601");
    client.execute("SELECT 'local'");
    selectQuery("local");
    browser.waitForText(PANEL, "Segment 1");
    assertThat(browser.getText(PANEL)).contains("Finished.").doesNotContain("Not finished");
    selectQuery("misspelled");
    assertThat(browser.getText(PANEL)).contains("failed", "syntax error");
  }

  @Test
  void panelIsInViewInANarrowWindow() throws SQLException {
    connectTo(0).execute("SELECT 1;".repeat(60) + "SELECT 'narrow'");
    openPage(960);
    selectQuery("narrow");
    String isVisible =
        "(box => document.elementFromPoint(box.x + 1, box.bottom - 1))(element.getBoundingClientRect()) === element";
    assertThat(browser.evaluateExpression(PANEL + "/pre", isVisible).asBoolean()).isTrue();
  }

  @Test
  void showsOutcomeAsUnknownAfterItsCoordinatorFails() throws SQLException {
    CompletableFuture<?> orphaned = startEndlessQuery(2, "orphaned", "08006");
    selectQuery("orphaned");
    cluster.getNode("coordinator-2").kill();
    try {
      Futures.await(orphaned, REPLY_TIMEOUT);
      browser.waitForText(PANEL, "(?s), unknown, .*coordinator-2 is down");
      browser.waitForText(HEADER, "workers up.*, 0 active queries");
      assertThat(browser.getText(CANCEL_BUTTON)).isEmpty();
    } finally {
      cluster.startNode("coordinator-2");
    }
    browser.waitForText(PANEL, "(?s), unknown, .*coordinator-2 has no record");
  }

  @Test
  void keepsTheQueriesOfASilentCoordinatorAndNamesIt() throws SQLException {
    var _ = startEndlessQuery(2, "unconfirmed", "08006");
    selectQuery("unconfirmed");
    cluster.getNode("coordinator-2").freeze();
    try {
      browser.waitForText(HEADER, "no reply from coordinator-2");
      assertThat(browser.getText(getRowPath("unconfirmed"))).contains("unknown");
      browser.waitForText(PANEL, "(?s), unknown, .*may still be running.*may be committed");
    } finally {
      cluster.getNode("coordinator-2").resume();
    }
  }

  @Test
  void userWithAColonLogsInAndIsToldOfAQueryThatBecomesHidden() throws SQLException {
    SqlClient administrator = connectTo(0);
    administrator.execute(
        "CREATE USER team PASSWORD 'x'; CREATE USER \"team:lead\" SUPERUSER PASSWORD 'se:cret'");
    // Another origin, because the browser keeps one login for each.
    browser.openPage(cluster.getWebUrls().get(1).replace("//", "//team%3Alead:se%3Acret@"), 1400);
    var _ = startEndlessQuery(0, "hidden", "08006");
    selectQuery("hidden");
    administrator.execute("ALTER USER \"team:lead\" NOSUPERUSER");
    browser.waitForText(PANEL, "You may no longer see this query");
  }

  @Test
  void showsNoUtilizationBeforeTheSecondSample() {
    String renderFirstSample =
        """
        Promise.all([import(location.origin + "/workers.js?fresh"), fetch(location.origin + "/api/nodes")])
          .then(async ([workers, reply]) => workers.showWorkers(await reply.json()) && element.innerText)
        """;
    assertThat(browser.evaluateExpression("//*[@id='heat-maps']", renderFirstSample).asString())
        .contains("measuring")
        .doesNotContain("%");
  }

  @Test
  void showsLostQuorum() {
    List<String> nodeIds = List.of("coordinator-1", "coordinator-2");
    nodeIds.forEach(nodeId -> cluster.getNode(nodeId).kill());
    try {
      browser.waitForText(HEADER, "\\d+ s old: coordinator coordinator-0 has no quorum");
    } finally {
      nodeIds.forEach(cluster::startNode);
    }
  }

  @Test
  void showsAgeOfFiguresWhileItsCoordinatorIsFrozen() {
    cluster.getNode("coordinator-0").freeze();
    try {
      browser.waitForText(HEADER, "The figures are \\d+ s old");
    } finally {
      cluster.getNode("coordinator-0").resume();
    }
    browser.waitForText(HEADER, "3 of 3 workers up");
  }

  private static void openPage(int windowWidth) {
    String url = cluster.getWebUrls().getFirst();
    browser.openPage(url.replace("//", "//trivet:" + getPassword() + "@"), windowWidth);
    browser.waitForText(HEADER, "3 of 3 workers up, 0 active queries");
  }

  /** Returns the XPath of the row of the query that has the string literal {@code label}. */
  private static String getRowPath(String label) {
    return "//*[@id='queries']/tr[contains(., \"'%s'\")]".formatted(label);
  }

  private static void submitSearch(String fieldName, String text) {
    browser.clickElement("//input[@name='" + fieldName + "']");
    text.chars().mapToObj(Character::toString).forEach(browser::typeKey);
    browser.typeKey(Browser.ENTER);
  }

  private static void selectQuery(String label) {
    browser.waitForText(getRowPath(label), label);
    browser.clickElement(getRowPath(label) + "//a");
    browser.waitForText(PANEL, "'" + label + "'");
  }

  private static void waitForRefresh(String label) {
    String previousText = browser.getText(getRowPath(label));
    InProcessCluster.waitUntil(
        "the elapsed time changes", () -> !browser.getText(getRowPath(label)).equals(previousText));
  }

  private static String getPassword() {
    return SqlUrl.parse(cluster.getUrl()).getPassword();
  }

  /** Returns once the page lists the query. */
  private CompletableFuture<?> startEndlessQuery(
      int coordinatorIndex, String label, String expectedSqlState) throws SQLException {
    SqlClient client = connectTo(coordinatorIndex);
    String sql = ENDLESS_QUERY.replace("SELECT", "SELECT '" + label + "',");
    CompletableFuture<?> failure =
        CompletableFuture.runAsync(
            () -> client.assertError(sql, expectedSqlState), Thread::startVirtualThread);
    browser.waitForText(getRowPath(label), "running");
    return failure;
  }

  private SqlClient connectTo(int coordinatorIndex) throws SQLException {
    int port = cluster.getCoordinators().get(coordinatorIndex).sqlPort();
    String url = "jdbc:postgresql://127.0.0.1:" + port + "/trivet";
    clients.add(new SqlClient(DriverManager.getConnection(url, "trivet", getPassword())));
    return clients.getLast();
  }
}
