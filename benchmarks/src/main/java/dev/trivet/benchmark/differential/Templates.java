package dev.trivet.benchmark.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The expression templates of {@code templates.txt}, by section and result type. */
final class Templates {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final String POSTGRESQL_ONLY = " -- PostgreSQL";

  private final Map<String, List<String>> templates = new HashMap<>();

  private final boolean isPostgresql;

  Templates(boolean isPostgresql) {
    this.isPostgresql = isPostgresql;
    String section = "";
    for (String line : readLines("templates.txt")) {
      if (line.startsWith("[")) {
        section = line;
      } else if (!line.isBlank()
          && !line.startsWith("#")
          && (isPostgresql || !line.endsWith(POSTGRESQL_ONLY))) {
        templates
            .computeIfAbsent(section, _ -> new ArrayList<>())
            .add(line.replace(POSTGRESQL_ONLY, ""));
      }
    }
  }

  boolean isPostgresql() {
    return isPostgresql;
  }

  /** Returns the templates for {@code type}. In those for any type, SAME stands for it. */
  List<String> find(String section, ValueType type) {
    return Stream.of(type.name(), "SAME")
        .flatMap(
            name -> templates.getOrDefault("[" + section + " " + name + "]", List.of()).stream())
        .map(template -> template.replace("SAME", type.name()))
        .toList();
  }

  /** Replaces each placeholder. The result can shrink to an operand of its own {@code type}. */
  static Sql expand(String template, ValueType type, Function<ValueType, Sql> operands) {
    List<Sql> children = new ArrayList<>();
    List<Sql> reductions = new ArrayList<>(List.of(type.createNull()));
    Matcher placeholder = PLACEHOLDER.matcher(template);
    while (placeholder.find()) {
      ValueType operandType = ValueType.valueOf(placeholder.group(1));
      children.add(operands.apply(operandType));
      if (operandType == type) {
        reductions.add(children.getLast());
      }
    }
    return new Sql(
        PLACEHOLDER.matcher(template.replace("%", "%%")).replaceAll("%s"), children, reductions);
  }

  static List<String> readLines(String resourceName) {
    try (InputStream input = Templates.class.getResourceAsStream(resourceName)) {
      return new String(Objects.requireNonNull(input).readAllBytes(), UTF_8).lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
