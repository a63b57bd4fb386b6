package dev.trivet.benchmark.shapes;

import dev.trivet.cluster.Profile;
import dev.trivet.cluster.WorkloadDirectory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Planner settings that {@link ShapeBenchmark} compares with the defaults.
 *
 * @param assignments each is what follows {@code SET trivet.}
 */
public record ShapeVariant(String name, List<String> assignments) {
  static final ShapeVariant DEFAULT = new ShapeVariant("default", List.of());
  static final List<String> FORCED_STRATEGIES =
      List.of("left_deep", "right_deep", "segmented_by_memory", "materialize_all");

  private static final String REPARTITION = "join_distribution = repartition";
  private static final String UNIFORM = "node_shares = uniform";
  private static final String NO_FILTERS = "runtime_filters = off";
  private static final String OTHER_PROFILE_PREFIX = "plan_for_";

  /** Returns the variants with {@code names}, on a cluster of {@code profile}. */
  public static List<ShapeVariant> parseAll(List<String> names, Profile profile) {
    return names.stream()
        .flatMap(name -> name.equals("strategies") ? FORCED_STRATEGIES.stream() : Stream.of(name))
        .filter(name -> !name.equals(DEFAULT.name))
        .distinct()
        .map(name -> parse(name, profile))
        .toList();
  }

  /** Returns the variants that run when the user names none. */
  public static List<ShapeVariant> listTextbookVariants() {
    List<ShapeVariant> variants = new ArrayList<>();
    FORCED_STRATEGIES.forEach(name -> variants.add(create(name, "strategy = " + name)));
    variants.add(create("repartition", REPARTITION));
    variants.add(create("uniform", UNIFORM));
    variants.add(create("no_filters", NO_FILTERS));
    variants.add(create("one_pipeline", "strategy = right_deep", REPARTITION));
    variants.add(
        create("published", "strategy = segmented_by_memory", REPARTITION, UNIFORM, NO_FILTERS));
    return variants;
  }

  /** Returns the assignments that change node shares, which do not show in a plan's stages. */
  List<String> listShareAssignments() {
    return assignments.stream()
        .filter(
            assignment ->
                assignment.equals(UNIFORM) || assignment.endsWith("disk_weighted_partitions"))
        .toList();
  }

  private static ShapeVariant parse(String name, Profile profile) {
    if (name.startsWith(OTHER_PROFILE_PREFIX)) {
      Profile other =
          Profile.read(
              WorkloadDirectory.findProfile(name.substring(OTHER_PROFILE_PREFIX.length())));
      return create(
          name,
          "disk_rate_factor = "
              + formatRatio(
                  other,
                  profile,
                  worker -> worker.diskCount() * worker.throttles().diskBytesPerSecond()),
          "link_rate_factor = "
              + formatRatio(other, profile, worker -> worker.throttles().linkBytesPerSecond()));
    }
    List<ShapeVariant> known = listTextbookVariants();
    for (Optimization optimization : Optimization.values()) {
      String value = optimization.name().toLowerCase(Locale.ROOT);
      known.add(create("no_" + value, "disabled_optimizations = " + value));
    }
    return known.stream()
        .filter(variant -> variant.name.equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new TrivetException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "variant \"%s\" is not strategies, %sPROFILE or one of %s"
                        .formatted(
                            name,
                            OTHER_PROFILE_PREFIX,
                            known.stream().map(ShapeVariant::name).toList())));
  }

  /** Returns the mean {@code rate} of a worker of {@code other} over that of {@code actual}. */
  private static String formatRatio(
      Profile other, Profile actual, ToLongFunction<Profile.WorkerGroup> rate) {
    double otherRate = other.getWorkers().stream().mapToLong(rate).average().orElseThrow();
    double actualRate = actual.getWorkers().stream().mapToLong(rate).average().orElseThrow();
    if (otherRate == 0 || actualRate == 0) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          OTHER_PROFILE_PREFIX + "PROFILE needs throttled disks and links in both profiles");
    }
    return String.format(Locale.ROOT, "%.4f", otherRate / actualRate);
  }

  private static ShapeVariant create(String name, String... assignments) {
    return new ShapeVariant(name, List.of(assignments));
  }
}
