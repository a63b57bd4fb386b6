package dev.trivet.pgcatalog;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one statement's snapshot, with their OIDs, owners and ACLs in PostgreSQL's form.
 */
final class ObjectListing {
  private static final int FIRST_SYSTEM_OID = 12_000;

  private final CatalogSource source;
  private final CatalogState state;
  private final User systemOwner;
  private final Oids oids;
  private final List<Namespace> searchPath;
  private final Map<Long, String> roleNames;

  ObjectListing(CatalogSource source) {
    this.source = source;
    state = source.getSnapshot().getState();
    systemOwner =
        source.getSnapshot().getUsers().stream().filter(User::superuser).findFirst().orElseThrow();
    oids = new Oids(state, systemOwner);
    roleNames = state.streamRoles().collect(Collectors.toMap(User::id, User::name));
    searchPath =
        source.getResolver().listPathNames(true).stream()
            .map(
                name ->
                    state
                        .database()
                        .findSchema(name)
                        .map(this::describeSchema)
                        .orElseGet(() -> Namespace.getSystemNamespace(name)))
            .toList();
  }

  static int getSystemTableOid(String qualifiedName) {
    return FIRST_SYSTEM_OID + CatalogDefinitions.TABLES.headMap(qualifiedName).size();
  }

  CatalogState getState() {
    return state;
  }

  Oids getOids() {
    return oids;
  }

  int getOid(long objectId) {
    return oids.getOid(objectId);
  }

  /** A null {@code object} stands for a system table or its schema. */
  long getOwnerId(@Nullable CatalogObject object) {
    return object == null ? systemOwner.id() : object.getOwnerId();
  }

  String getRoleName(long roleId) {
    return roleId == ObjectIds.PUBLIC_ROLE
        ? "PUBLIC"
        : Objects.requireNonNull(roleNames.get(roleId));
  }

  Stream<Namespace> streamSchemas() {
    return Stream.concat(
        Namespace.SYSTEM.stream(), state.database().schemas().stream().map(this::describeSchema));
  }

  /** Returns whether the name of {@code relation} denotes it without a schema. */
  boolean isVisible(Relation relation) {
    return isVisible(relation, Set.of());
  }

  /** The same, if the schemas with {@code indexSchemaOids} have an index of that name. */
  boolean isVisible(Relation relation, Set<Integer> indexSchemaOids) {
    for (Namespace schema : searchPath) {
      if (indexSchemaOids.contains(schema.oid())
          || (schema.stored() == null
              ? CatalogDefinitions.TABLES.containsKey(schema + "." + relation.name())
              : state.findRelation(schema.stored().id(), relation.name()).isPresent())) {
        return schema.oid() == relation.schema().oid();
      }
    }
    return false;
  }

  /** Returns each name, without quotes, that denotes {@code relation} in this session. */
  List<String> listNames(Relation relation) {
    String name = RelationOids.escapeName(relation.name());
    String qualifiedName = RelationOids.escapeName(relation.schema().name()) + "." + name;
    List<String> names =
        new ArrayList<>(List.of(qualifiedName, source.getDatabaseName() + "." + qualifiedName));
    if (isVisible(relation)) {
      names.add(name);
    }
    if (relation.stored() != null && source.getAccess().isSessionObject(relation.stored())) {
      names.add(Schema.TEMPORARY_ALIAS + "." + name);
    }
    return names;
  }

  Stream<User> streamRoles() {
    return state.streamRoles().sorted(Comparator.comparing(User::name));
  }

  Stream<Relation> streamRelations() {
    return Stream.of(
            CatalogDefinitions.TABLES.entrySet().stream()
                .map(table -> describeSystemTable(table.getKey(), table.getValue())),
            source.getSnapshot().getTables().stream()
                .filter(table -> !table.isInternal())
                .map(this::describeTable),
            source.getSnapshot().getViews().stream()
                .map(view -> describeStoredRelation(view, () -> getViewColumns(view))))
        .flatMap(Function.identity());
  }

  Relation describeTable(Table table) {
    return describeStoredRelation(table, table.layout()::columns);
  }

  /** Returns the text of an {@code aclitem} array, such as <code>{ann=r*w/admin}</code>. */
  String formatAcl(Acl acl) {
    Map<List<Long>, List<Acl.Grant>> items =
        acl.grants().stream()
            .collect(
                Collectors.groupingBy(
                    grant -> List.of(grant.granteeId(), grant.grantorId()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return CatalogRow.formatArray(items.values().stream().map(this::formatAclItem));
  }

  private String formatAclItem(List<Acl.Grant> grants) {
    long granteeId = grants.getFirst().granteeId();
    return "%s=%s/%s"
        .formatted(
            granteeId == ObjectIds.PUBLIC_ROLE ? "" : getRoleName(granteeId),
            grants.stream()
                .sorted(Comparator.comparing(Acl.Grant::privilege))
                .map(grant -> grant.privilege().getAclLetter() + (grant.grantable() ? "*" : ""))
                .collect(Collectors.joining()),
            getRoleName(grants.getFirst().grantorId()));
  }

  private Namespace describeSchema(Schema schema) {
    return new Namespace(getOid(schema.id()), schema.name(), schema);
  }

  private Relation describeStoredRelation(
      StoredRelation stored, Supplier<List<ColumnLayout>> columns) {
    return new Relation(
        getOid(stored.id()),
        describeSchema(state.getSchema(stored)),
        stored.name(),
        columns,
        stored.getColumnNames().size(),
        stored);
  }

  private static Relation describeSystemTable(
      String qualifiedName, List<ColumnDefinition> columns) {
    String[] parts = qualifiedName.split("\\.", 2);
    return new Relation(
        getSystemTableOid(qualifiedName),
        Namespace.getSystemNamespace(parts[0]),
        parts[1],
        () ->
            columns.stream()
                .map(column -> new ColumnLayout(column.name(), column.type(), false))
                .toList(),
        columns.size(),
        null);
  }

  private List<ColumnLayout> getViewColumns(View view) {
    List<DataType> types = source.getViewTypes(view);
    return IntStream.range(0, Math.min(types.size(), view.columnNames().size()))
        .mapToObj(i -> new ColumnLayout(view.columnNames().get(i), types.get(i), false))
        .toList();
  }
}
