package dev.trivet.pgcatalog;

import dev.trivet.catalog.View;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The content of this package's properties files. */
final class CatalogDefinitions {
  /** One column of a system table. A null {@code defaultText} stands for NULL. */
  record ColumnDefinition(String name, DataType type, @Nullable String defaultText) {}

  /** The columns by qualified table name. */
  static final SortedMap<String, List<ColumnDefinition>> TABLES = readTables();

  private static final Properties FUNCTIONS = readProperties("functions.properties");

  private static final Properties ADDED_COLUMNS = readProperties("added-columns.properties");

  private static final Properties POSTGRES_OBJECTS = readProperties("postgres-objects.properties");

  private CatalogDefinitions() {}

  /** Returns the entries of PostgreSQL's built-in {@code types} or {@code relations}. */
  static List<String> listPostgresObjects(String kind) {
    return List.of(POSTGRES_OBJECTS.getProperty(kind).split(", ", -1));
  }

  /** Returns the columns that {@code qualifiedName} had in catalog format {@code systemVersion}. */
  static List<String> listColumnNames(String qualifiedName, int systemVersion) {
    List<String> addedNames =
        IntStream.rangeClosed(systemVersion + 1, View.CURRENT_SYSTEM_VERSION)
            .mapToObj(version -> ADDED_COLUMNS.getProperty(version + "." + qualifiedName, ""))
            .flatMap(Pattern.compile(", ")::splitAsStream)
            .toList();
    return TABLES.getOrDefault(qualifiedName, List.of()).stream()
        .map(ColumnDefinition::name)
        .filter(name -> !addedNames.contains(name) && !addedNames.contains("*"))
        .toList();
  }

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
    DataType baseType =
        PgType.valueOf(parts[1].replace("[]", "").toUpperCase(Locale.ROOT)).getDataType();
    DataType type = parts[1].endsWith("[]") ? DataType.arrayOf(baseType) : baseType;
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
