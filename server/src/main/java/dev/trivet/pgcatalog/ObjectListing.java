package dev.trivet.pgcatalog;

import dev.trivet.catalog.Acl;
import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Roles;
import dev.trivet.catalog.Schema;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.User;
import dev.trivet.catalog.View;
import dev.trivet.columnar.DataType;
import dev.trivet.pgcatalog.CatalogDefinitions.ColumnDefinition;
import dev.trivet.sql.binder.VirtualTables;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The roles, schemas and relations of one snapshot, with their OIDs. */
final class ObjectListing {
  private static final int BOOTSTRAP_ROLE_OID = 10;
  private static final int FIRST_SYSTEM_OID = 12_000;
  private static final int FIRST_USER_OID = 16_384;
  private static final Map<String, Integer> SCHEMA_OIDS =
      Map.of(
          VirtualTables.CATALOG_SCHEMA,
          11,
          Schema.PUBLIC,
          2200,
          "information_schema",
          13_000,
          "system",
          13_001);

  private final CatalogSource source;
  private final CatalogState state;
  private final Set<Integer> usedOids = new HashSet<>();
  private final Map<String, Integer> roleOids = new LinkedHashMap<>();
  private final List<Namespace> schemas = new ArrayList<>();
  private final List<Relation> relations = new ArrayList<>();

  /** System objects have no owner. Clients need one, and are shown the first superuser. */
  private final String bootstrapRole;

  ObjectListing(CatalogSource source) {
    this.source = source;
    state = source.getSnapshot().getState();
    List<User> users = source.getSnapshot().getUsers();
    bootstrapRole = users.stream().filter(User::superuser).map(User::name).findFirst().orElse("");
    Stream.concat(users.stream().map(User::name), Roles.PREDEFINED.stream())
        .forEach(
            name ->
                roleOids.put(
                    name,
                    name.equals(bootstrapRole) ? BOOTSTRAP_ROLE_OID : allocateOid("role " + name)));
    for (String name : VirtualTables.SCHEMAS) {
      Namespace schema = addSchema(name);
      CatalogDefinitions.TABLES
          .subMap(name + ".", name + "/")
          .forEach(
              (key, columns) -> addSystemTable(schema, key.substring(name.length() + 1), columns));
    }
    for (String name : new TreeSet<>(state.schemas().definitions().keySet())) {
      if (!source.getNames().isOtherTemporarySchema(name)) {
        Namespace schema = addSchema(name);
        state.listRelations(name).forEach(key -> addStoredRelation(schema, key));
      }
    }
  }

  Map<String, Integer> getRoleOids() {
    return roleOids;
  }

  List<Namespace> getSchemas() {
    return schemas;
  }

  List<Relation> getRelations() {
    return relations;
  }

  String getOwnerName(@Nullable Acl acl) {
    return acl == null ? bootstrapRole : acl.owner();
  }

  int getOwnerOid(@Nullable Acl acl) {
    return roleOids.getOrDefault(getOwnerName(acl), BOOTSTRAP_ROLE_OID);
  }

  private Namespace addSchema(String name) {
    int oid =
        Objects.requireNonNullElseGet(SCHEMA_OIDS.get(name), () -> allocateOid("schema " + name));
    schemas.add(new Namespace(oid, name, CatalogObject.ofSchema(name).findAcl(state).orElse(null)));
    return schemas.getLast();
  }

  private void addSystemTable(Namespace schema, String name, List<ColumnDefinition> columns) {
    relations.add(
        new Relation(
            FIRST_SYSTEM_OID + relations.size(),
            schema,
            name,
            () ->
                columns.stream()
                    .map(column -> new ColumnLayout(column.name(), column.type(), false))
                    .toList(),
            null,
            null,
            null,
            null));
  }

  private void addStoredRelation(Namespace schema, String key) {
    Table table = state.tables().get(key);
    View view = state.views().get(key);
    relations.add(
        new Relation(
            allocateOid(key),
            schema,
            state.schemas().getName(key).name(),
            () ->
                table == null
                    ? getViewColumns(Objects.requireNonNull(view))
                    : table.layout().columns(),
            state.schemas().getMember(key).acl(),
            table,
            view,
            view == null ? null : source.getViewText(view)));
  }

  private List<ColumnLayout> getViewColumns(View view) {
    List<DataType> types = source.getViewTypes(view);
    return IntStream.range(0, types.size())
        .mapToObj(i -> new ColumnLayout(view.columnNames().get(i), types.get(i), false))
        .toList();
  }

  /** Derives an OID from the name, so that it is the same in a client's consecutive queries. */
  private int allocateOid(String name) {
    int oid = FIRST_USER_OID + Math.floorMod(name.hashCode(), 1 << 30);
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }
}
