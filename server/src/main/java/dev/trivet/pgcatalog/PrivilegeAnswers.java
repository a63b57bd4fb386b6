package dev.trivet.pgcatalog;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.columnar.DataType;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.pgcatalog.PrivilegeFunction.Question;
import dev.trivet.plan.Expression;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.parser.SqlParser;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows in which one call of a {@link PrivilegeFunction} looks up its result, because workers
 * have no catalog. A constant argument is resolved here, with PostgreSQL's errors. For any other,
 * there is a row for each value that it can validly have.
 */
final class PrivilegeAnswers {
  static final String FUNCTION_BODY =
      """
      (SELECT is_held FROM call_rows WHERE role_key = $1::text
        AND object_key = replace($2::text, '"', '') AND privilege_key = upper($3::text COLLATE "C"))""";

  static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition("role_key", DataType.TEXT, null),
          new ColumnDefinition("object_key", DataType.TEXT, null),
          new ColumnDefinition("privilege_key", DataType.TEXT, null),
          new ColumnDefinition("is_held", DataType.BOOLEAN, null));

  /**
   * {@code object} is null for a system table or its schema, and the table of an index. {@code
   * names} have no quotes.
   */
  private record Target(
      int oid, List<String> names, @Nullable CatalogObject object, boolean isIndex) {
    Target(int oid, List<String> names, @Nullable CatalogObject object) {
      this(oid, names, object, false);
    }
  }

  private final PrivilegeFunction function;
  private final AccessControl access;
  private final ObjectListing objects;
  private final NameResolver resolver;

  PrivilegeAnswers(PrivilegeFunction function, CatalogSource source) {
    source.getSnapshot().checkNotBehind();
    this.function = function;
    access = source.getAccess();
    objects = new ObjectListing(source);
    resolver = source.getResolver();
  }

  Stream<CatalogRow> streamRows(List<Expression> arguments) {
    if (arguments.stream()
        .anyMatch(
            argument -> argument instanceof Expression.Constant && findText(argument).isEmpty())) {
      return Stream.empty();
    }
    Map<String, Long> roleIds = resolveRoles(arguments.get(0));
    Map<String, Target> targets = resolveTargets(arguments.get(1));
    Map<String, List<Question>> questions = resolveQuestions(arguments.get(2));
    return roleIds.entrySet().stream()
        .mapMulti(
            (role, rows) ->
                targets.forEach(
                    (objectKey, target) ->
                        questions.forEach(
                            (privilegeKey, items) ->
                                rows.accept(
                                    new CatalogRow()
                                        .setValue("role_key", role.getKey())
                                        .setValue("object_key", objectKey)
                                        .setValue("privilege_key", privilegeKey)
                                        .setValue(
                                            "is_held",
                                            items.stream()
                                                .anyMatch(
                                                    item ->
                                                        isHeld(role.getValue(), target, item)))))));
  }

  private boolean isHeld(long roleId, Target target, Question question) {
    CatalogObject object = target.object;
    if (object == null) {
      return !question.grantOption() && !question.privilege().changesData();
    }
    if (target.isIndex) {
      return access.hasPrivilege(roleId, object, Privilege.OWN);
    }
    return question.grantOption()
        ? access.findGrantorId(roleId, object, question.privilege()).isPresent()
        : access.hasPrivilege(roleId, object, question.privilege());
  }

  private Map<String, Long> resolveRoles(Expression argument) {
    Optional<String> name = findName(argument);
    if (name.isPresent()) {
      return Map.of(
          name.get(),
          name.get().equals("public") ? ObjectIds.PUBLIC_ROLE : resolver.getRole(name.get()).id());
    }
    Map<String, Long> roleIds = new HashMap<>(Map.of("public", ObjectIds.PUBLIC_ROLE));
    objects
        .streamRoles()
        .forEach(
            role ->
                roleIds.put(
                    argument.type().isInteger()
                        ? Integer.toString(objects.getOid(role.id()))
                        : role.name(),
                    role.id()));
    return retainConstant(roleIds, argument);
  }

  private Map<String, Target> resolveTargets(Expression argument) {
    Map<String, Target> targets = new HashMap<>();
    streamTargets()
        .forEach(
            target ->
                (argument.type().isInteger() ? List.of(Integer.toString(target.oid)) : target.names)
                    .forEach(key -> targets.putIfAbsent(key, target)));
    String text = findName(argument).orElse(null);
    if (text == null) {
      return retainConstant(targets, argument);
    }
    QualifiedName name =
        function.getKind() == ObjectKind.TABLE
            ? SqlParser.parseQualifiedName(text)
            : new QualifiedName(null, text, 0);
    Target listed = targets.get(name.toString());
    return Map.of(
        text.replace("\"", ""),
        listed != null && listed.object == null ? listed : resolveTarget(name));
  }

  private Target resolveTarget(QualifiedName name) {
    return (function.getKind() == ObjectKind.TABLE && resolver.findRelation(name).isEmpty()
            ? ListedConstraint.findIndex(objects, resolver, name)
                .map(PrivilegeAnswers::createIndexTarget)
            : Optional.<Target>empty())
        .orElseGet(() -> createTarget(resolver.getObject(function.getKind(), name)));
  }

  private static Target createIndexTarget(ListedConstraint listed) {
    return new Target(listed.getIndex().oid(), List.of(), listed.table(), true);
  }

  private Map<String, List<Question>> resolveQuestions(Expression argument) {
    return findText(argument).map(Set::of).orElseGet(function.listQuestions()::keySet).stream()
        .collect(Collectors.toMap(text -> text.toUpperCase(Locale.ROOT), function::parseQuestions));
  }

  private Stream<Target> streamTargets() {
    return switch (function) {
      case HAS_DATABASE_PRIVILEGE -> Stream.of(createTarget(objects.getState().database()));
      case HAS_SCHEMA_PRIVILEGE ->
          objects
              .streamSchemas()
              .map(schema -> new Target(schema.oid(), List.of(schema.toString()), schema.stored()));
      case HAS_TABLE_PRIVILEGE ->
          Stream.concat(
              objects
                  .streamRelations()
                  .map(
                      relation ->
                          new Target(
                              relation.oid(), objects.listNames(relation), relation.stored())),
              ListedConstraint.streamIndexes(objects).map(PrivilegeAnswers::createIndexTarget));
      case PG_HAS_ROLE -> objects.streamRoles().map(this::createTarget);
    };
  }

  private Target createTarget(CatalogObject object) {
    return new Target(objects.getOid(object.id()), List.of(object.name()), object);
  }

  private static <T> Map<String, T> retainConstant(Map<String, T> candidates, Expression argument) {
    findText(argument).ifPresent(text -> candidates.keySet().retainAll(Set.of(text)));
    return candidates;
  }

  static Optional<String> findName(Expression argument) {
    return findText(argument).filter(_ -> !argument.type().isInteger());
  }

  /** Returns nothing unless {@code argument} is a constant other than NULL. */
  private static Optional<String> findText(Expression argument) {
    return argument instanceof Expression.Constant constant
        ? Stream.of(constant.longValue(), constant.bytesValue())
            .filter(Objects::nonNull)
            .map(Object::toString)
            .findAny()
        : Optional.empty();
  }
}
