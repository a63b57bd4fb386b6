package dev.trivet.pgcatalog;

import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The functions of a role, an object and a list of privileges, which test for any of those. */
enum PrivilegeFunction {
  HAS_DATABASE_PRIVILEGE(ObjectKind.DATABASE),
  HAS_SCHEMA_PRIVILEGE(ObjectKind.SCHEMA),
  HAS_TABLE_PRIVILEGE(ObjectKind.TABLE),
  PG_HAS_ROLE(ObjectKind.ROLE);

  /** One item of the list of privileges. */
  record Question(Privilege privilege, boolean grantOption) {}

  private final ObjectKind kind;

  PrivilegeFunction(ObjectKind kind) {
    this.kind = kind;
  }

  static Optional<PrivilegeFunction> findFunction(String name, int argumentCount) {
    return Arrays.stream(values())
        .filter(function -> argumentCount == 3 && function.name().equalsIgnoreCase(name))
        .findAny();
  }

  ObjectKind getKind() {
    return kind;
  }

  /** Returns every valid item, by its text in upper case. */
  Map<String, Question> listQuestions() {
    Map<String, Question> questions = new TreeMap<>();
    for (Privilege privilege :
        kind == ObjectKind.ROLE
            ? Set.of(Privilege.USAGE, Privilege.MEMBER)
            : kind.getGrantablePrivileges()) {
      questions.put(privilege.name(), new Question(privilege, false));
      if (kind == ObjectKind.ROLE) {
        Stream.of("GRANT", "ADMIN")
            .forEach(
                option ->
                    questions.put(
                        privilege + " WITH " + option + " OPTION",
                        new Question(Privilege.ADMIN, false)));
      } else {
        questions.put(privilege + " WITH GRANT OPTION", new Question(privilege, true));
      }
    }
    return questions;
  }

  List<Question> parseQuestions(String text) {
    Map<String, Question> valid = listQuestions();
    return Arrays.stream(text.split(",", -1))
        .map(String::strip)
        .map(
            item ->
                Optional.ofNullable(
                        valid.get(
                            item.toUpperCase(Locale.ROOT).replaceFirst("^TEMP\\b", "TEMPORARY")))
                    .orElseThrow(
                        () ->
                            new TrivetException(
                                SqlState.INVALID_PARAMETER_VALUE,
                                "unrecognized privilege type: \"" + item + "\"")))
        .distinct()
        .toList();
  }
}
