package dev.trivet.pgwire;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The content of a startup message. {@code settings} includes those of {@code options}. */
record StartupParameters(String userName, String databaseName, Map<String, String> settings) {
  /** One {@code -c name=value} or {@code --name=value}. A backslash escapes a space. */
  private static final Pattern OPTION =
      Pattern.compile("\\s*(?:-c\\s*|--)([^=\\s]+)=((?:\\\\.|[^\\\\\\s]++)*+)\\s*");

  static StartupParameters parse(Map<String, String> parameters) {
    Map<String, String> settings = new LinkedHashMap<>(parameters);
    settings.keySet().removeIf(name -> name.startsWith("_pq_."));
    String userName = settings.remove("user");
    if (userName == null || userName.isEmpty()) {
      throw new TrivetException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the startup message has no user name");
    }
    String databaseName = settings.remove("database");
    String options = settings.remove("options");
    if (options != null) {
      parseOptions(options.strip(), settings);
    }
    return new StartupParameters(
        userName,
        databaseName == null || databaseName.isEmpty() ? userName : databaseName,
        settings);
  }

  private static void parseOptions(String options, Map<String, String> settings) {
    Matcher matcher = OPTION.matcher(options);
    for (int start = 0; start < options.length(); start = matcher.end()) {
      if (!matcher.region(start, options.length()).lookingAt()) {
        throw new TrivetException(
            SqlState.SYNTAX_ERROR,
            "invalid options \"%s\": expected -c name=value".formatted(options.substring(start)));
      }
      settings.put(
          matcher.group(1).replace('-', '_'), matcher.group(2).replaceAll("\\\\(.)", "$1"));
    }
  }
}
