package dev.trivet.io;

/**
 * How an account competes for a disk, a link or a core.
 *
 * @param rank the order among {@link ServiceClass#RANKED} accounts; the lowest is served first
 */
public record Priority(ServiceClass serviceClass, double rank) {
  /** For small requests that belong to no running query. */
  public static final Priority URGENT = new Priority(ServiceClass.RANKED, -Double.MAX_VALUE);

  public static final Priority FAIR = new Priority(ServiceClass.FAIR, 0);
  public static final Priority LOAD = new Priority(ServiceClass.LOAD, 0);
  public static final Priority MAINTENANCE = new Priority(ServiceClass.MAINTENANCE, 0);

  private static final int CLASS_MASK = 3;

  /** The classes that have requests waiting share a resource in proportion to their weights. */
  public enum ServiceClass {
    /** Queries, in strict order of rank. */
    RANKED(7),
    /** Queries, each of which has the whole weight for itself. */
    FAIR(7),
    LOAD(2),
    /** Repair, compaction and scrubbing. Above loads, or small loads outpace their compaction. */
    MAINTENANCE(4);

    private final int weight;

    ServiceClass(int weight) {
      this.weight = weight;
    }

    public int getWeight() {
      return weight;
    }
  }

  /** Returns whether {@code other} gets a resource only when this priority leaves it idle. */
  public boolean outranks(Priority other) {
    return serviceClass == ServiceClass.RANKED
        && other.serviceClass == ServiceClass.RANKED
        && rank < other.rank;
  }

  /** Returns the rank as a float whose two lowest bits are the class, for a frame's header. */
  public int encode() {
    return (Float.floatToIntBits((float) rank) & ~CLASS_MASK) | serviceClass.ordinal();
  }

  public static Priority decode(int bits) {
    return new Priority(
        ServiceClass.values()[bits & CLASS_MASK], Float.intBitsToFloat(bits & ~CLASS_MASK));
  }
}
