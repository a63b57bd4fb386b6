package dev.trivet.session.definition;

import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Constraint.Enforcement;
import dev.trivet.catalog.Constraint.Kind;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableConstraints;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.Casts;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.Alteration;
import dev.trivet.sql.ast.ConstraintDefinition;
import dev.trivet.sql.binder.Binder;
import dev.trivet.sql.binder.Parameters;
import dev.trivet.sql.binder.TableDefinitions;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Checks a change of the constraints of {@code table}, and returns its new constraints. */
record ConstraintEditor(DefinitionContext context, Table table) {
  /** PostgreSQL's limit, on which clients' catalog queries rely. */
  private static final int MAX_COLUMN_COUNT = 32;

  private static final int MAX_CONSTRAINT_COUNT = 1000;

  /** Every coordinator keeps all constraints in memory. */
  private static final int MAX_CONDITION_LENGTH = 16_384;

  TableConstraints addConstraint(ConstraintDefinition definition) {
    TableConstraints constraints = table.getConstraints();
    if (definition.kind() == Kind.PRIMARY_KEY && constraints.findPrimaryKey().isPresent()) {
      throw new TrivetException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"%s\" are not allowed".formatted(table.name()));
    }
    if (definition.check() == null && definition.columnNames().size() > MAX_COLUMN_COUNT) {
      throw new TrivetException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot use more than %d columns in a key".formatted(MAX_COLUMN_COUNT));
    }
    if (constraints.entries().size() == MAX_CONSTRAINT_COUNT) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a table can have at most %d constraints".formatted(MAX_CONSTRAINT_COUNT));
    }
    Constraint.Condition condition =
        definition.check() == null
            ? null
            : resolveCondition(definition.check(), definition.columnNames());
    List<String> columnNames =
        condition == null
            ? resolveColumns(table, definition.columnNames())
            : resolveReferences(definition.columnNames()).stream().distinct().toList();
    String name =
        definition.name() == null
            ? chooseName(definition.kind(), columnNames)
            : checkName(definition.name(), definition.kind());
    Constraint constraint =
        new Constraint(
            ObjectIds.createId(),
            name,
            definition.kind(),
            columnNames,
            definition.timing(),
            definition.target() == null ? null : resolveReference(definition.target(), columnNames),
            condition,
            definition.nullsNotDistinct(),
            definition.enforcement());
    if (constraint.kind() == Kind.FOREIGN_KEY) {
      context.sendNotice(
          "FOREIGN KEY constraint \"%s\" is recorded but not enforced".formatted(name));
    }
    return constraints.addEntry(constraint);
  }

  /** The transaction validates the rows of a constraint that becomes enforced. */
  TableConstraints setEnforced(Alteration.SetEnforced set) {
    Constraint constraint = getConstraint(set.name());
    if (set.isEnforced() && constraint.kind() == Kind.FOREIGN_KEY) {
      throw SqlException.unsupported("validating or enforcing a foreign key", 0);
    }
    return replaceConstraint(
        constraint.withEnforcement(
            set.isEnforced() ? Enforcement.ENFORCED : Enforcement.NOT_ENFORCED));
  }

  TableConstraints dropConstraint(Alteration.DropConstraint drop) {
    if (drop.ifExists() && table.getConstraints().findEntry(drop.name()).isEmpty()) {
      context.sendNotice(describeMissingConstraint(drop.name()) + ", skipping");
      return table.getConstraints();
    }
    Constraint key = getConstraint(drop.name());
    if (!drop.cascade()) {
      checkUnreferenced(
          context,
          "constraint \"%s\"".formatted(key.name()),
          (_, reference) -> isReferenceTo(reference, key));
    }
    return table.getConstraints().removeEntries(key::equals);
  }

  TableConstraints renameConstraint(Alteration.RenameConstraint rename) {
    Constraint key = getConstraint(rename.name());
    return replaceConstraint(key.withName(checkName(rename.newName(), key.kind())));
  }

  private TableConstraints replaceConstraint(Constraint changed) {
    return table.getConstraints().mapEntries(old -> old.id() == changed.id() ? changed : old);
  }

  /** Throws if a CHECK does not apply to the types that its columns have now. */
  void checkConditionTypes() {
    for (Constraint constraint : table.getConstraints().entries()) {
      if (constraint.condition() != null) {
        bindCondition(
            constraint.formatCondition(Identifiers::quoteName), constraint.condition().timeZone());
      }
    }
  }

  /** Throws if a foreign key refers to a key that has the column. */
  void checkColumnUnreferenced(String columnName) {
    for (Constraint key : table.getConstraints().entries()) {
      if (key.columnNames().contains(columnName)) {
        checkUnreferenced(
            context,
            "column \"%s\"".formatted(columnName),
            (_, reference) -> isReferenceTo(reference, key));
      }
    }
  }

  /** Throws if a foreign key from or to the table joins columns that cannot be compared. */
  void checkForeignKeyTypes() {
    for (Table referrer : context.getSnapshot().getTables()) {
      for (Constraint key : referrer.getConstraints().entries()) {
        Constraint.Reference reference = key.reference();
        if (reference != null
            && (referrer.id() == table.id() || reference.tableId() == table.id())) {
          Table target = context.getSnapshot().getTable(reference.tableId());
          checkTypes(referrer, key.columnNames(), target, reference.listColumnNames(target));
        }
      }
    }
  }

  /** Throws if a foreign key {@code isDependent} on the object that {@code description} names. */
  static void checkUnreferenced(
      DefinitionContext context,
      String description,
      BiPredicate<Table, Constraint.Reference> isDependent) {
    for (Table referrer : context.getSnapshot().getTables()) {
      for (Constraint key : referrer.getConstraints().entries()) {
        if (key.reference() != null && isDependent.test(referrer, key.reference())) {
          throw new TrivetException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop %s because constraint \"%s\" on table \"%s\" depends on it: use CASCADE to drop the constraint too"
                  .formatted(description, key.name(), referrer.name()));
        }
      }
    }
  }

  private Constraint.Condition resolveCondition(
      ConstraintDefinition.Check check, List<String> writtenNames) {
    if (check.sql().length() > MAX_CONDITION_LENGTH) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a check constraint exceeds the limit of %d characters".formatted(MAX_CONDITION_LENGTH));
    }
    String timeZone = Objects.requireNonNullElse(check.timeZone(), context.getTimeZone().getId());
    bindCondition(check.sql(), timeZone);
    List<String> names = resolveReferences(writtenNames);
    List<String> distinctNames = names.stream().distinct().toList();
    return new Constraint.Condition(
        check.textParts(), names.stream().map(distinctNames::indexOf).toList(), timeZone);
  }

  private void bindCondition(String sql, String timeZone) {
    var _ =
        new Binder(context.getSnapshot(), context, Parameters.NONE)
            .bindCheck(table, sql, ZoneId.of(timeZone));
  }

  /** Unlike the columns of a key, these may repeat. */
  private List<String> resolveReferences(List<String> writtenNames) {
    return writtenNames.stream()
        .map(name -> resolveColumns(table, List.of(name)).getFirst())
        .toList();
  }

  private boolean isReferenceTo(Constraint.Reference reference, Constraint key) {
    return reference.tableId() == table.id() && reference.keyId() == key.id();
  }

  private Constraint.Reference resolveReference(
      ConstraintDefinition.Target written, List<String> columnNames) {
    Table target = context.resolveTable(written.table(), Privilege.REFERENCES);
    boolean isTemporary = context.getAccess().isSessionObject(table);
    if (isTemporary != context.getAccess().isSessionObject(target)) {
      String persistence = isTemporary ? "temporary" : "permanent";
      throw new TrivetException(
          SqlState.INVALID_TABLE_DEFINITION,
          "constraints on %s tables may reference only %s tables"
              .formatted(persistence, persistence));
    }
    List<String> targetNames =
        written.columnNames().isEmpty()
            ? target
                .getConstraints()
                .findPrimaryKey()
                .map(Constraint::columnNames)
                .orElseThrow(
                    () ->
                        new TrivetException(
                            SqlState.UNDEFINED_OBJECT,
                            "there is no primary key for referenced table \"%s\""
                                .formatted(target.name())))
            : resolveColumns(target, written.columnNames());
    Constraint key = findReferencedKey(target, targetNames);
    if (targetNames.size() != columnNames.size()) {
      throw new TrivetException(
          SqlState.INVALID_FOREIGN_KEY,
          "number of referencing and referenced columns for foreign key disagree");
    }
    checkTypes(table, columnNames, target, targetNames);
    return new Constraint.Reference(
        target.id(),
        key.id(),
        targetNames.stream().map(key.columnNames()::indexOf).toList(),
        written.rules());
  }

  private static Constraint findReferencedKey(Table target, List<String> columnNames) {
    Constraint key =
        target.getConstraints().entries().stream()
            .filter(
                candidate ->
                    candidate.isUniqueKey()
                        && Set.copyOf(candidate.columnNames()).equals(Set.copyOf(columnNames)))
            .min(Comparator.comparing(Constraint::timing))
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.INVALID_FOREIGN_KEY,
                        "there is no unique constraint matching given keys for referenced table \"%s\""
                            .formatted(target.name())));
    if (key.timing() != Constraint.Timing.NOT_DEFERRABLE) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot use a deferrable key for referenced table \"%s\"".formatted(target.name()));
    }
    return key;
  }

  private static void checkTypes(
      Table referrer, List<String> columnNames, Table target, List<String> targetNames) {
    for (int index = 0; index < columnNames.size(); index++) {
      DataType type = getColumnType(referrer, columnNames.get(index));
      DataType targetType = getColumnType(target, targetNames.get(index));
      boolean isComparable =
          Casts.isImplicit(type, targetType)
              || (Casts.isImplicit(targetType, type) && type.isInteger() == targetType.isInteger());
      if (!isComparable) {
        throw new TrivetException(
            SqlState.DATATYPE_MISMATCH,
            "foreign key columns \"%s\" and \"%s\" are of incompatible types: %s and %s"
                .formatted(columnNames.get(index), targetNames.get(index), type, targetType));
      }
    }
  }

  private static DataType getColumnType(Table owner, String columnName) {
    return owner.layout().columns().get(owner.getColumnNames().indexOf(columnName)).type();
  }

  private static List<String> resolveColumns(Table owner, List<String> names) {
    return TableDefinitions.findColumnIndexes(owner, names).stream()
        .map(owner.getColumnNames()::get)
        .toList();
  }

  private String checkName(String name, Kind kind) {
    // In PostgreSQL such a key has an index of the same name, which is a relation.
    if ((kind == Kind.PRIMARY_KEY || kind == Kind.UNIQUE)
        && listUsedNames(Constraint::isUniqueKey).contains(name)) {
      throw new TrivetException(
          SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name));
    }
    if (table.getConstraints().findEntry(name).isPresent()) {
      throw new TrivetException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for relation \"%s\" already exists".formatted(name, table.name()));
    }
    return name;
  }

  private String chooseName(Kind kind, List<String> columnNames) {
    Set<String> usedNames = listUsedNames(_ -> true);
    String columnPart =
        kind == Kind.PRIMARY_KEY || (kind == Kind.CHECK && columnNames.size() > 1)
            ? ""
            : String.join("_", columnNames);
    String label =
        switch (kind) {
          case PRIMARY_KEY -> "pkey";
          case UNIQUE -> "key";
          case CHECK -> "check";
          case FOREIGN_KEY -> "fkey";
        };
    String name = joinName(table.name(), columnPart, label);
    for (int number = 1; usedNames.contains(name); number++) {
      name = joinName(table.name(), columnPart, label + number);
    }
    return name;
  }

  /** Shortens the longer of the first two parts until the name fits, as PostgreSQL does. */
  private static String joinName(String tablePart, String columnPart, String label) {
    String first = Identifiers.truncateName(tablePart);
    String second = Identifiers.truncateName(columnPart);
    while (true) {
      String name = first + (second.isEmpty() ? "" : "_" + second) + "_" + label;
      if (Identifiers.truncateName(name).equals(name)) {
        return name;
      }
      if (first.length() > second.length()) {
        first = first.substring(0, first.offsetByCodePoints(first.length(), -1));
      } else {
        second = second.substring(0, second.offsetByCodePoints(second.length(), -1));
      }
    }
  }

  /**
   * Returns the names of the schema's relations, and of their constraints that are {@code
   * isListed}.
   */
  private Set<String> listUsedNames(Predicate<Constraint> isListed) {
    Set<String> names = new HashSet<>();
    for (StoredRelation relation :
        context.getSnapshot().getState().listRelations(table.getSchemaId())) {
      names.add(relation.name());
      if (relation instanceof Table other) {
        other.getConstraints().entries().stream()
            .filter(isListed)
            .map(Constraint::name)
            .forEach(names::add);
      }
    }
    return names;
  }

  private Constraint getConstraint(String name) {
    return table
        .getConstraints()
        .findEntry(name)
        .orElseThrow(
            () -> new TrivetException(SqlState.UNDEFINED_OBJECT, describeMissingConstraint(name)));
  }

  private String describeMissingConstraint(String name) {
    return "constraint \"%s\" of relation \"%s\" does not exist".formatted(name, table.name());
  }
}
