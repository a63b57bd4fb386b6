package dev.trivet.pgcatalog;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.User;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The OIDs of the objects of one catalog state. They derive from ids, so a rename keeps them. */
final class Oids {
  private static final int FIRST_USER_OID = 16_384;

  /** Clients expect a role with this OID, as the owner of the system tables and types. */
  private static final int SUPERUSER_OID = 10;

  private static final Map<Long, Integer> FIXED_OIDS =
      Map.of(
          ObjectIds.PUBLIC_ROLE,
          0,
          ObjectIds.DATABASE,
          1,
          ObjectIds.PUBLIC_SCHEMA,
          2200,
          ObjectIds.DATABASE_OWNER,
          6171);

  private final Map<Long, Integer> oidsById = new HashMap<>(FIXED_OIDS);

  Oids(CatalogState state, User systemOwner) {
    oidsById.put(systemOwner.id(), SUPERUSER_OID);
    Set<Integer> usedOids = new HashSet<>();
    state
        .streamObjects()
        .map(CatalogObject::id)
        .sorted()
        .forEach(id -> oidsById.computeIfAbsent(id, _ -> allocateOid(id, usedOids)));
    state.tables().values().stream()
        .flatMap(
            table ->
                table.getConstraints().entries().stream()
                    .map(key -> combineIds(table.id(), key.id())))
        .sorted()
        .flatMap(id -> Stream.of(id, id + 1))
        .forEach(id -> oidsById.computeIfAbsent(id, _ -> allocateOid(id, usedOids)));
  }

  int getKeyOid(long tableId, long keyId) {
    return getOid(combineIds(tableId, keyId));
  }

  int getIndexOid(long tableId, long keyId) {
    return getOid(combineIds(tableId, keyId) + 1);
  }

  /** A table that was restored twice has the same key ids. The result is even. */
  private static long combineIds(long tableId, long keyId) {
    return 2 * (tableId + keyId);
  }

  int getOid(long objectId) {
    return Objects.requireNonNull(oidsById.get(objectId));
  }

  /** Rules take the upper half of the range, since clients join on OIDs without their class. */
  static int getRuleOid(int viewOid) {
    return Integer.MAX_VALUE - (viewOid - FIRST_USER_OID);
  }

  private static int allocateOid(long id, Set<Integer> usedOids) {
    int oid = FIRST_USER_OID + Math.floorMod(Long.hashCode(id), 1 << 30);
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }
}
