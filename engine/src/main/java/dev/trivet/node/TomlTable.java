package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Typed access to a TOML table. Each error names the file, the key, its value and what is valid.
 */
public final class TomlTable {
  private final Path file;
  private final String keyPrefix;
  private final JsonNode values;
  private final Set<String> knownKeys = new TreeSet<>();
  private final List<TomlTable> children = new ArrayList<>();

  private TomlTable(Path file, String keyPrefix, JsonNode values) {
    this.file = file;
    this.keyPrefix = keyPrefix;
    this.values = values;
  }

  public static TomlTable read(Path file) {
    try {
      return new TomlTable(file, "", new TomlMapper().readTree(Files.readString(file)));
    } catch (IOException e) {
      throw new TrivetException(SqlState.CONFIG_FILE_ERROR, "cannot read " + file + ": " + e, e);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR, file + line + ": invalid TOML: " + e.getOriginalMessage(), e);
    }
  }

  public boolean hasKey(String key) {
    knownKeys.add(key);
    return values.has(key);
  }

  public String getString(String key) {
    return getValue(key, TomlTable::isText, "a non-empty string").asString();
  }

  public String getString(String key, String defaultValue) {
    return hasKey(key) ? getString(key) : defaultValue;
  }

  public long getLong(String key, long minimum, long maximum) {
    Predicate<JsonNode> isValid =
        value ->
            value.isIntegralNumber()
                && value.canConvertToLong()
                && value.asLong() >= minimum
                && value.asLong() <= maximum;
    String range =
        maximum == Long.MAX_VALUE ? "of at least " + minimum : "from " + minimum + " to " + maximum;
    return getValue(key, isValid, "an integer " + range).asLong();
  }

  public long getLong(String key, long minimum, long maximum, long defaultValue) {
    return hasKey(key) ? getLong(key, minimum, maximum) : defaultValue;
  }

  public double getDouble(String key, long minimum, double defaultValue) {
    Predicate<JsonNode> isValid =
        value ->
            value.isNumber() && Double.isFinite(value.asDouble()) && value.asDouble() >= minimum;
    return hasKey(key)
        ? getValue(key, isValid, "a number of at least " + minimum).asDouble()
        : defaultValue;
  }

  public boolean getBoolean(String key, boolean defaultValue) {
    return hasKey(key)
        ? getValue(key, JsonNode::isBoolean, "true or false").asBoolean()
        : defaultValue;
  }

  /** Returns a path. A relative one starts at the directory of the TOML file. */
  public Path getPath(String key) {
    return resolvePath(getString(key));
  }

  public List<Path> getPaths(String key) {
    return getArray(key, TomlTable::isText, "strings").stream()
        .map(value -> resolvePath(value.asString()))
        .toList();
  }

  /** Returns the table at {@code key}, which is empty if the key is absent. */
  public TomlTable getTable(String key) {
    return addChild(
        key,
        hasKey(key)
            ? getValue(key, JsonNode::isObject, "a table")
            : JsonNodeFactory.instance.objectNode());
  }

  public List<TomlTable> getTables(String key) {
    List<TomlTable> tables = new ArrayList<>();
    for (JsonNode value : getArray(key, JsonNode::isObject, "tables")) {
      tables.add(addChild(key + "[" + tables.size() + "]", value));
    }
    return tables;
  }

  /** Fails on a key, here or in a nested table, that no getter has asked for. */
  public void rejectUnknownKeys() {
    for (String key : values.propertyNames()) {
      if (!knownKeys.contains(key)) {
        throw createError(key, "one of the keys " + String.join(", ", knownKeys));
      }
    }
    children.forEach(TomlTable::rejectUnknownKeys);
  }

  public TrivetException createError(String key, String expected) {
    String actual = values.has(key) ? "= " + values.get(key) : "is missing";
    return new TrivetException(
        SqlState.CONFIG_FILE_ERROR,
        "%s: %s%s %s; expected %s".formatted(file, keyPrefix, key, actual, expected));
  }

  private TomlTable addChild(String name, JsonNode value) {
    TomlTable child = new TomlTable(file, keyPrefix + name + ".", value);
    children.add(child);
    return child;
  }

  private List<JsonNode> getArray(String key, Predicate<JsonNode> isElement, String elementKind) {
    Predicate<JsonNode> isValid =
        value -> value.isArray() && !value.isEmpty() && value.valueStream().allMatch(isElement);
    return getValue(key, isValid, "a non-empty array of " + elementKind).valueStream().toList();
  }

  private JsonNode getValue(String key, Predicate<JsonNode> isValid, String expected) {
    if (!hasKey(key) || !isValid.test(values.get(key))) {
      throw createError(key, expected);
    }
    return values.get(key);
  }

  private Path resolvePath(String path) {
    return file.toAbsolutePath().resolveSibling(path).normalize();
  }

  private static boolean isText(JsonNode value) {
    return value.isString() && !value.asString().isEmpty();
  }
}
