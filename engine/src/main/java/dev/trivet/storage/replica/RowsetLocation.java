package dev.trivet.storage.replica;

import java.util.List;

/**
 * The nodes from which a rowset can be read.
 *
 * @param owner names the rowset's table or load in error messages
 */
public record RowsetLocation(String owner, long loadId, int bucket, List<String> nodeIds) {
  RowsetLocation withNodeIds(List<String> newNodeIds) {
    return new RowsetLocation(owner, loadId, bucket, newNodeIds);
  }
}
