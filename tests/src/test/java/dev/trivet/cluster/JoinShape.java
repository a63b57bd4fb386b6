package dev.trivet.cluster;

import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.Routing;

/**
 * The ways in which the rows of a sales table can meet those of a products table, each with the
 * tables and settings that force it.
 */
enum JoinShape {
  REPLICATED("sales", "products", "replication", "remote_lookups"),
  TABLE_COPY("sales", "products", "replication, table_copies", "remote_lookups"),
  RANGE_INDEX("sales", "products", "replication, join_indexes", "remote_lookups"),
  COLOCATED("product_sales", "products", "partition_reuse", "replication, remote_lookups"),
  BUILD_REPARTITIONED(
      "product_sales", "random_products", "partition_reuse", "replication, remote_lookups"),
  PROBE_REPARTITIONED("sales", "products", "partition_reuse", "replication, remote_lookups"),
  BOTH_REPARTITIONED("sales", "random_products", "", "replication, remote_lookups"),
  HOT_KEYS("skewed_sales", "random_products", "", "replication, remote_lookups"),
  LOOKUP("sales", "products", "remote_lookups", "replication"),
  STRIPED_LOOKUP("sales", "random_products", "remote_lookups", "replication"),
  /** The duplicate keys make the lookup send whole rows. */
  LOOKUP_FALLBACK("sales", "duplicate_products", "remote_lookups", "replication"),
  STRIPED_LOOKUP_FALLBACK("sales", "random_duplicate_products", "remote_lookups", "replication"),
  /** The probe rows have no partitioning that the fallback would have to restore. */
  UNPARTITIONED_LOOKUP("random_sales", "duplicate_products", "remote_lookups", "replication");

  final String probeTable;
  final String buildTable;
  final String forcedOptimizations;
  final String disabledOptimizations;

  JoinShape(
      String probeTable,
      String buildTable,
      String forcedOptimizations,
      String disabledOptimizations) {
    this.probeTable = probeTable;
    this.buildTable = buildTable;
    this.forcedOptimizations = forcedOptimizations;
    this.disabledOptimizations = disabledOptimizations;
  }

  String getCondition() {
    return this == RANGE_INDEX
        ? "s.product_id BETWEEN p.product_id AND p.product_id + p.price % 2"
        : "s.product_id = p.product_id";
  }

  boolean matches(Join join) {
    Routing probe = getRouting(join.left());
    Routing build = getRouting(join.right());
    return switch (this) {
      case REPLICATED -> build instanceof Routing.Broadcast broadcast && !broadcast.isLocal();
      case TABLE_COPY -> build instanceof Routing.Broadcast broadcast && broadcast.isLocal();
      case RANGE_INDEX -> !join.indexes().isEmpty();
      case COLOCATED -> probe == null && build == null;
      case BUILD_REPARTITIONED -> probe == null && build instanceof Routing.Hash;
      case PROBE_REPARTITIONED -> probe instanceof Routing.Hash && build == null;
      case BOTH_REPARTITIONED -> probe instanceof Routing.Hash && build instanceof Routing.Hash;
      case HOT_KEYS -> build instanceof Routing.Hash hash && hash.replicateHotKeys();
      case LOOKUP, LOOKUP_FALLBACK -> join.isRemote() && build == null;
      case STRIPED_LOOKUP, STRIPED_LOOKUP_FALLBACK ->
          probe instanceof Routing.Lookup lookup && !lookup.hash().stripeDomains().isEmpty();
      case UNPARTITIONED_LOOKUP ->
          probe instanceof Routing.Lookup lookup && !lookup.keepsPartitioning();
    };
  }

  private static Routing getRouting(PlanNode node) {
    return node instanceof Exchange exchange ? exchange.routing() : null;
  }
}
