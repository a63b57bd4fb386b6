package dev.trivet.benchmark.tpc;

import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands a TPC-DS query template: {@code define NAME = expression;} lines, then SQL with {@code
 * [NAME]} and {@code [NAME.N]} references. The template artifact's own expander does not implement
 * the distribution functions that 46 of the templates use.
 */
final class TpcdsTemplate {
  private static final Pattern DEFINITION = Pattern.compile("(?i)define\\s+(\\w+)\\s*=([^;]*);");
  private static final Pattern REFERENCE = Pattern.compile("\\[([A-Za-z_]\\w*?)(?:\\.(\\d+))? ?]");
  private static final Pattern CALL = Pattern.compile("(?s)(\\w+)\\s*\\((.*)\\)");
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-M-d", Locale.ROOT);

  /** The values of {@code rowcount} at scale factor 1. Each is valid at any larger one. */
  private static final Map<String, Integer> ROW_COUNTS =
      Map.of(
          "store",
          12,
          "categories",
          10,
          "store_sales",
          240_000,
          "active_cities",
          2,
          "active_counties",
          1,
          "active_states",
          1);

  private final String body;
  private final Random random;
  private final Map<String, String> definitions = new HashMap<>();
  private final Map<String, List<String>> values = new HashMap<>();

  TpcdsTemplate(String template, Random random) {
    this.random = random;
    Matcher matcher = DEFINITION.matcher(TpcFiles.removeComments(template));
    while (matcher.find()) {
      definitions.put(matcher.group(1).toUpperCase(Locale.ROOT), matcher.group(2));
    }
    body = matcher.replaceAll("");
    definitions.putAll(Map.of("_LIMITA", "", "_LIMITB", "", "_LIMITC", "limit [_LIMIT]"));
  }

  List<String> getStatements() {
    return Arrays.stream(substitute(body).split(";"))
        .map(String::strip)
        .filter(sql -> !sql.isEmpty())
        .toList();
  }

  private String substitute(String text) {
    return REFERENCE
        .matcher(text)
        .replaceAll(
            match -> {
              List<String> list = getValues(match.group(1).toUpperCase(Locale.ROOT));
              int index = match.group(2) == null ? 0 : Integer.parseInt(match.group(2)) - 1;
              return Matcher.quoteReplacement(list.get(index % list.size()));
            });
  }

  private List<String> getValues(String name) {
    if (!values.containsKey(name)) {
      String expression = definitions.get(name);
      if (expression == null) {
        throw new IllegalArgumentException("template parameter " + name + " is not defined");
      }
      values.put(name, evaluateList(substitute(expression).strip()));
    }
    return values.get(name);
  }

  /** {@code ulist} draws distinct values. If there are too few, references to them wrap around. */
  private List<String> evaluateList(String expression) {
    Matcher call = CALL.matcher(expression);
    if (!call.matches() || !call.group(1).equals("ulist")) {
      return List.of(evaluate(expression));
    }
    List<String> arguments = splitArguments(call.group(2));
    int count = evaluateInteger(arguments.getLast());
    Set<String> distinct = new LinkedHashSet<>();
    for (int attempt = 0; distinct.size() < count && attempt < 100 * count; attempt++) {
      distinct.add(evaluate(arguments.getFirst()));
    }
    return List.copyOf(distinct);
  }

  private String evaluate(String expression) {
    Matcher call = CALL.matcher(expression);
    if (!call.matches()) {
      // A number, a name, or strings joined by "+".
      return expression.replaceAll("\\+\"|\"", "");
    }
    List<String> arguments = splitArguments(call.group(2));
    String first = call.group(1).equals("text") ? "" : evaluate(arguments.getFirst());
    return switch (call.group(1).toLowerCase(Locale.ROOT)) {
      case "random" ->
          String.valueOf(
              random.nextInt(Integer.parseInt(first), evaluateInteger(arguments.get(1)) + 1));
      case "rowcount" -> String.valueOf(ROW_COUNTS.get(first.toLowerCase(Locale.ROOT)));
      case "text" ->
          arguments
              .get(random.nextInt(arguments.size()))
              .replaceAll("(?s)^\\{\\s*\"(.*)\".*", "$1");
      case "date" -> drawDate(first, evaluate(arguments.get(1)));
      case "dist" ->
          TpcdsDistribution.read(first).drawValue(evaluateInteger(arguments.get(1)), random);
      case "distmember" ->
          TpcdsDistribution.read(first)
              .getValue(evaluateInteger(arguments.get(1)), evaluateInteger(arguments.get(2)));
      default -> throw new IllegalArgumentException("unknown template function in " + expression);
    };
  }

  private int evaluateInteger(String expression) {
    String[] operands = expression.split("/", 2);
    int value = Integer.parseInt(evaluate(operands[0]));
    return operands.length == 1 ? value : value / Integer.parseInt(operands[1]);
  }

  private String drawDate(String first, String last) {
    long day =
        random.nextLong(
            LocalDate.parse(first, DATE_FORMAT).toEpochDay(),
            LocalDate.parse(last, DATE_FORMAT).toEpochDay() + 1);
    return LocalDate.ofEpochDay(day).toString();
  }

  /** Splits at the commas that lie outside parentheses and braces. */
  private static List<String> splitArguments(String text) {
    List<String> arguments = new ArrayList<>();
    int depth = 0;
    int start = 0;
    for (int i = 0; i <= text.length(); i++) {
      char next = i < text.length() ? text.charAt(i) : ',';
      if (next == '(' || next == '{') {
        depth++;
      } else if (next == ')' || next == '}') {
        depth--;
      } else if (next == ',' && depth == 0) {
        arguments.add(text.substring(start, i).strip());
        start = i + 1;
      }
    }
    return arguments;
  }
}
