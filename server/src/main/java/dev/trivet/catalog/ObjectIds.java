package dev.trivet.catalog;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.UUID;

/**
 * The ids of objects other than tables, whose id is that of a catalog entry. The constants and
 * {@link #deriveId} are part of the stored format.
 */
public final class ObjectIds {
  public static final long NONE = 0;

  /** The grantee PUBLIC, which stands for every role. */
  public static final long PUBLIC_ROLE = -100;

  public static final long PUBLIC_SCHEMA = -101;
  public static final long DATABASE = -102;
  public static final long DATABASE_OWNER = -103;
  static final long LEGACY_OWNER = -104;
  static final long READ_ALL_DATA = -105;
  static final long WRITE_ALL_DATA = -106;
  static final long INTERNAL_ROLE = -107;
  static final long SYSTEM_SCHEMA = -120;
  static final long READ_ALL_STATS = -121;
  static final long SIGNAL_BACKEND = -122;

  private static final SecureRandom RANDOM = new SecureRandom();

  private ObjectIds() {}

  public static long createId() {
    return RANDOM.nextLong(1, Long.MAX_VALUE);
  }

  /** Returns a new id that almost certainly has the same order among other ids as {@code id}. */
  static long createIdNear(long id) {
    long nearId = id + RANDOM.nextLong(1, 1L << 40);
    return id > 0 && nearId > 0 && nearId < Long.MAX_VALUE ? nearId : createId();
  }

  /**
   * Returns {@code storedId}, or for an object that was stored without one a hash of its name. All
   * coordinators thus agree, whichever snapshot they replay the log from.
   */
  static long deriveId(long storedId, ObjectKind kind, String name) {
    return storedId != NONE
        ? storedId
        : UUID.nameUUIDFromBytes((kind.name() + " " + name).getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits();
  }
}
