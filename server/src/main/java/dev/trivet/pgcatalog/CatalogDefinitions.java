package dev.trivet.pgcatalog;

import dev.trivet.columnar.DataType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The content of {@code tables.properties} and {@code functions.properties}. */
final class CatalogDefinitions {
  /** One column of a system table. A null {@code defaultText} stands for NULL. */
  record ColumnDefinition(String name, DataType type, @Nullable String defaultText) {}

  /** The columns by qualified table name. */
  static final SortedMap<String, List<ColumnDefinition>> TABLES = readTables();

  private static final Properties FUNCTIONS = readProperties("functions.properties");

  private CatalogDefinitions() {}

  static Optional<String> findFunctionBody(String name, int argumentCount) {
    return Optional.ofNullable(FUNCTIONS.getProperty(name + "/" + argumentCount));
  }

  private static SortedMap<String, List<ColumnDefinition>> readTables() {
    Properties properties = readProperties("tables.properties");
    SortedMap<String, List<ColumnDefinition>> tables = new TreeMap<>();
    for (String name : properties.stringPropertyNames()) {
      tables.put(
          name,
          Pattern.compile(", ")
              .splitAsStream(properties.getProperty(name))
              .map(CatalogDefinitions::parseColumn)
              .toList());
    }
    return tables;
  }

  private static ColumnDefinition parseColumn(String text) {
    String[] parts = text.split("[ =]", 3);
    DataType type = PgType.valueOf(parts[1].toUpperCase(Locale.ROOT)).getDataType();
    return new ColumnDefinition(parts[0], type, parts.length == 3 ? parts[2] : null);
  }

  private static Properties readProperties(String resourceName) {
    try (InputStream input = CatalogDefinitions.class.getResourceAsStream(resourceName)) {
      Properties properties = new Properties();
      properties.load(input);
      return properties;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
