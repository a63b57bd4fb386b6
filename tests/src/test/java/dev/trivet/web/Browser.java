package dev.trivet.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Headless Chromium, driven over the W3C WebDriver protocol. Elements are named by XPath. */
final class Browser implements AutoCloseable {
  static final String TAB = "\uE004";
  static final String ENTER = "\uE007";
  static final String ARROW_RIGHT = "\uE014";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Process driver;
  private String baseUrl;

  Browser(Path profileDirectory, int driverPort) throws IOException {
    driver =
        new ProcessBuilder("chromedriver", "--port=" + driverPort)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    baseUrl = "http://127.0.0.1:" + driverPort + "/session";
    try {
      assertThat(driver.inputReader().lines().anyMatch(line -> line.contains("successfully")))
          .as("chromedriver listens on port %d", driverPort)
          .isTrue();
      Map<String, ?> options =
          Map.of("goog:chromeOptions", Map.of("args", getArguments(profileDirectory)));
      JsonNode session = postCommand("", Map.of("capabilities", Map.of("alwaysMatch", options)));
      baseUrl += "/" + session.get("sessionId").asString();
    } catch (RuntimeException | AssertionError error) {
      driver.destroy();
      throw error;
    }
  }

  void openPage(String url, int windowWidth) {
    postCommand("/window/rect", Map.of("width", windowWidth, "height", 900));
    postCommand("/url", Map.of("url", url));
  }

  /**
   * Evaluates a JavaScript {@code expression} of {@code element}, which is null if none matches.
   */
  JsonNode evaluateExpression(String xpath, String expression) {
    String script =
        "const element = document.evaluate(arguments[0], document).iterateNext(); return "
            + expression;
    return postCommand("/execute/sync", Map.of("script", script, "args", List.of(xpath)));
  }

  String getText(String xpath) {
    return evaluateExpression(xpath, "element?.innerText ?? ''").asString();
  }

  void waitForText(String xpath, String regex) {
    Pattern pattern = Pattern.compile(regex);
    try {
      InProcessCluster.waitUntil(
          xpath + " matches " + regex, () -> pattern.matcher(getText(xpath)).find());
    } catch (TrivetException error) {
      throw new AssertionError(error.getMessage() + "; its text is: " + getText(xpath), error);
    }
  }

  /** Moves the pointer to the center of an element, which must be in the viewport. */
  void movePointer(String xpath) {
    JsonNode element = postCommand("/element", Map.of("using", "xpath", "value", xpath));
    performAction("pointer", Map.of("type", "pointerMove", "origin", element, "x", 0, "y", 0));
  }

  void pressButton() {
    performAction("pointer", Map.of("type", "pointerDown", "button", 0));
  }

  void releaseButton() {
    performAction("pointer", Map.of("type", "pointerUp", "button", 0));
  }

  void clickElement(String xpath) {
    movePointer(xpath);
    pressButton();
    releaseButton();
  }

  void typeKey(String key) {
    performAction("key", Map.of("type", "keyDown", "value", key));
    performAction("key", Map.of("type", "keyUp", "value", key));
  }

  void saveScreenshot(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(file, Base64.getDecoder().decode(sendCommand("GET", "/screenshot", "").asString()));
  }

  @Override
  public void close() {
    try (http) {
      sendCommand("DELETE", "", "");
    } finally {
      driver.destroy();
    }
  }

  private static List<String> getArguments(Path profileDirectory) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--headless",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + profileDirectory));
    if (System.getProperty("user.name").equals("root")) {
      arguments.add("--no-sandbox");
    }
    return arguments;
  }

  private void performAction(String device, Map<String, ?> action) {
    postCommand(
        "/actions",
        Map.of(
            "actions", List.of(Map.of("type", device, "id", device, "actions", List.of(action)))));
  }

  private JsonNode postCommand(String path, Map<String, ?> parameters) {
    return sendCommand("POST", path, JsonMapper.shared().writeValueAsString(parameters));
  }

  private JsonNode sendCommand(String method, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response =
        Futures.await(http.sendAsync(request, HttpResponse.BodyHandlers.ofString()));
    assertThat(response.statusCode()).as("%s %s: %s", path, body, response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body()).get("value");
  }
}
