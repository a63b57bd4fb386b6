package dev.trivet.catalog;

import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.catalog.IndexKey.Kind;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.StoredLoad;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the values of one of the catalog's maps to an {@link IndexedMap}. */
abstract class Indexer<K extends Comparable<K>, V> {
  static final Indexer<String, Table> TABLES =
      new Indexer<>() {
        @Override
        Set<IndexKey> listIndexKeys(Table table) {
          Set<IndexKey> keys = listRelationKeys(table);
          keys.addAll(listReplicaMapKeys(table.streamStoredLoads()));
          for (Constraint key : table.getConstraints().entries()) {
            if (key.reference() != null) {
              keys.add(Kind.REFERENCED_TABLE.createKey(key.reference().tableId()));
            }
          }
          return keys;
        }

        @Override
        List<TableStatistics> listStatistics(Table table) {
          return List.of(table.statistics());
        }

        @Override
        Table mapStatistics(Table table, UnaryOperator<TableStatistics> mapper) {
          return table.withLoads(table.loads(), mapper.apply(table.statistics()));
        }
      };

  static final Indexer<String, View> VIEWS =
      new Indexer<>() {
        @Override
        Set<IndexKey> listIndexKeys(View view) {
          return listRelationKeys(view);
        }
      };

  static final Indexer<String, User> USERS =
      new Indexer<>() {
        @Override
        Set<IndexKey> listIndexKeys(User user) {
          Set<IndexKey> keys = listObjectKeys(user);
          user.memberships().forEach(grant -> keys.add(Kind.MEMBERSHIP.createKey(grant.roleId())));
          if (user.superuser() && !user.noLogin()) {
            keys.add(IndexKey.ADMINISTRATORS);
          }
          return keys;
        }
      };

  static final Indexer<String, Schema> SCHEMAS =
      new Indexer<>() {
        @Override
        Set<IndexKey> listIndexKeys(Schema schema) {
          return listObjectKeys(schema);
        }
      };

  static final Indexer<DefaultAcl.Scope, DefaultAcl> DEFAULT_ACLS =
      new Indexer<>() {
        @Override
        Set<IndexKey> listIndexKeys(DefaultAcl entry) {
          Set<IndexKey> keys = listRoleKeys(entry.scope().ownerId(), entry.acl());
          keys.add(Kind.SCHEMA.createKey(entry.scope().schemaId()));
          return keys;
        }
      };

  static final Indexer<Long, TableHistory> HISTORIES =
      new Indexer<>() {
        @Override
        Set<IndexKey> listIndexKeys(TableHistory history) {
          Set<IndexKey> keys = new HashSet<>(listReplicaMapKeys(history.streamStoredLoads()));
          keys.add(Kind.EXPIRY.createKey(history.findOldestMicros().orElse(history.startMicros())));
          return keys;
        }

        @Override
        List<TableStatistics> listStatistics(TableHistory history) {
          return history.listStatistics();
        }

        @Override
        TableHistory mapStatistics(TableHistory history, UnaryOperator<TableStatistics> mapper) {
          return history.mapStatistics(mapper);
        }
      };

  static final Indexer<String, LabelCommit> LABELS =
      new Indexer<>() {
        @Override
        Set<IndexKey> listIndexKeys(LabelCommit commit) {
          return Set.of();
        }

        @Override
        String deduplicateKey(String label, LabelCommit commit) {
          String shared = commit.load().label();
          return shared != null && shared.equals(label) ? shared : label;
        }
      };

  abstract Set<IndexKey> listIndexKeys(V value);

  List<TableStatistics> listStatistics(V value) {
    return List.of();
  }

  /** Returns {@code value} with {@code mapper} applied to each of {@link #listStatistics}. */
  V mapStatistics(V value, UnaryOperator<TableStatistics> mapper) {
    return value;
  }

  /** Returns an equal key, which {@code value} refers to if it has one. */
  K deduplicateKey(K key, V value) {
    return key;
  }

  /** Returns the values with {@code indexKey}. Only a map without an index is searched. */
  final Stream<V> findValues(Map<K, V> map, IndexKey indexKey) {
    return switch (map) {
      case IndexedMap<K, V> indexed -> indexed.findValues(indexKey);
      case WorkingMap<K, V> working -> working.getContents().findValues(indexKey);
      default -> map.values().stream().filter(value -> listIndexKeys(value).contains(indexKey));
    };
  }

  private static Set<IndexKey> listObjectKeys(CatalogObject object) {
    Set<IndexKey> keys = listRoleKeys(object.getOwnerId(), object.properties().acl());
    keys.add(Kind.OBJECT.createKey(object.id()));
    return keys;
  }

  private static Set<IndexKey> listRoleKeys(long ownerId, @Nullable Acl acl) {
    Set<IndexKey> keys = new HashSet<>();
    keys.add(Kind.ROLE.createKey(ownerId));
    for (Acl.Grant grant : acl == null ? List.<Acl.Grant>of() : acl.grants()) {
      keys.add(Kind.ROLE.createKey(grant.granteeId()));
      keys.add(Kind.ROLE.createKey(grant.grantorId()));
    }
    return keys;
  }

  private static Set<IndexKey> listRelationKeys(StoredRelation relation) {
    Set<IndexKey> keys = listObjectKeys(relation);
    keys.add(Kind.SCHEMA.createKey(relation.getSchemaId()));
    relation
        .findQuery()
        .ifPresent(
            query -> query.dependencyIds().forEach(id -> keys.add(Kind.INPUT.createKey(id))));
    return keys;
  }

  private static Set<IndexKey> listReplicaMapKeys(Stream<StoredLoad> loads) {
    return loads
        .map(load -> Kind.REPLICA_MAP.createKey(load.replicaMapId()))
        .collect(Collectors.toSet());
  }
}
