package dev.trivet.storage.repair;

import java.util.Comparator;
import java.util.List;

/**
 * The nodes from which a section can be read.
 *
 * @param owner names the section's table or load in error messages
 */
public record SectionLocation(String owner, long loadId, int bucket, List<String> nodeIds) {
  SectionLocation withNodeIds(List<String> newNodeIds) {
    return new SectionLocation(owner, loadId, bucket, newNodeIds);
  }

  public SectionLocation avoidNode(String nodeId) {
    return withNodeIds(nodeIds.stream().sorted(Comparator.comparing(nodeId::equals)).toList());
  }

  public SectionLocation preferNode(String nodeId) {
    return withNodeIds(
        nodeIds.stream().sorted(Comparator.comparing(id -> !id.equals(nodeId))).toList());
  }
}
