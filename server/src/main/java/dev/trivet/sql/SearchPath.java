package dev.trivet.sql;

import dev.trivet.catalog.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names in the setting {@code search_path}. A name need not be that of a schema. */
public record SearchPath(List<String> names) {
  public static final String DEFAULT_TEXT = "\"$user\", public";

  /** Stands for the name of the current role. */
  public static final String USER_ALIAS = "$user";

  public static final SearchPath PUBLIC = new SearchPath(List.of(Schema.PUBLIC_NAME));

  private static final int MAX_TEXT_LENGTH = 8192;
  private static final Pattern ITEM =
      Pattern.compile("\\s*+((?:\"[^\"]*+\")++|[^\\s,\"][^\\s,]*+)\\s*+(?:,(?!\\z)|\\z)");

  /** Throws an IllegalArgumentException that says what was expected. */
  public static SearchPath parse(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException("at most " + MAX_TEXT_LENGTH + " characters");
    }
    List<String> names = new ArrayList<>();
    String list = text.strip();
    Matcher item = ITEM.matcher(list);
    for (int index = 0; index < list.length(); index = item.end()) {
      if (!item.region(index, list.length()).lookingAt()) {
        throw new IllegalArgumentException("schema names, separated by commas");
      }
      names.add(Identifiers.truncateName(Identifiers.parseName(item.group(1))));
    }
    return new SearchPath(List.copyOf(names));
  }

  /** Returns {@code text} if {@link #parse} accepts it. */
  public static String checkText(String text) {
    SearchPath _ = parse(text);
    return text;
  }
}
